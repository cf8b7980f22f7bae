# late-logged-verdict-not-local

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** A verdict of 0.99 that was first signed after a life of retries counted in the pool, but its own node said `none`.

**Cause.** The node dated it by its first try, and its page had the present time.

**Fix.** When such a retry is acknowledged, it counts from then, as a restated verdict does.

**Test.** `RestatedVerdictsTest.aSureOneThatIsFirstSignedAtARetryBlocksLocallyFromThen`, which failed before.

**Cost.** None.

**Still open: late-signed-503-not-local.** The old date stays if the try that is signed gets a 503 too. Another tester showed that for 15 and 19 of 40 clients. There was no time for an attempt. The node should date its own verdicts as their page is signed.

## Since then

late-signed-503-not-local is fixed: `Author` dates the node's own verdicts as it signs them. `LateRetriesTest.soDoesOneWhoseSignedTryGetsNoAcknowledgementEither`. See [retries](../retries.md).
