# late-logged-verdict-not-local

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** A verdict of 0.99 that was first signed after a life of retries counted in the pool, but its own node said `none`.

**Cause.** The node dated it by its first try, and its page had the present time.

**Fix.** When such a retry is acknowledged, it counts from then, as a restated verdict does.

**Test.** `RestatedVerdictsTest.aSureOneThatIsFirstSignedAtARetryBlocksLocallyFromThen`, which failed before.

**Cost.** None. By reading, the old date stays if the try that is signed gets a 503 too.
