# An expired entry held up the replacement of a key

**Found by** a model that wrote none of the code, reading for a test of the operator's tools.

**How it showed.** A short deny by the leaving key expired after the roster was made. `roster publish` then refused, however often the policy was renewed.

**Cause.** An expired entry still keeps out what it replaced, but `renew` kept only removals.

**Fix.** It counts as the removal that it amounts to.

**Test.** `KeyReplacementTest.anEntryOfTheLeavingKeyThatExpiresMeanwhileHoldsUpNoRoster`.

**Cost.** None.
