# A change that a roster had voided was confirmed

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** A deny got its 200 although a roster had voided it before any seat saved it.

**Cause.** The answer counted seats that had saved a later version of the set, which no longer had the change.

**Fix.** Such a request is answered as not durable, and its repetition is refused with the reason.

**Test.** `KeyReplacementTest`.

**Cost.** None.
