# expired-ack: a 200 for a verdict that counted nowhere

**Found by** a model that wrote none of the code, comparing the limits with earlier fixes.

**How it showed.** After a cut, crash or pause of over a life, a retry got its 200, and no node counted the verdict. It is [N2](n2-a-draft-that-waited.md) again.

**Cause.** A signed page keeps its time, and a retry may not be logged twice.

**Fix.** An author notes the keys of signed requests that it never acknowledged. If one is retried with under 10 s of life left, a new page restates its verdicts before the 200. They count as of that page, but are no entries, so a page may now have none.
A mark in the 200 was the other choice. It would leave every client to post again.

**Test.** Seven cases of `WaitingPagesTest`, which assert what they did at `33831a28`, an eighth with a wipe, and `RestatedVerdictsTest`.

**Cost.** One small record for each acknowledged page. Such a verdict counts from its retry, so also against clears in between. Confirmations are not restated, since they would judge other verdicts. The notes are in the data folder: after a wipe the requests of the tail pass for unanswered, and all older ones for acknowledged.

Restated clears can thus lift a block that is newer than their first try. So do clears whose first try was never signed, and none do unless they are posted again: `LateWordsTest`.

**Refuted.** One outcome does not score a restated verdict twice. It is a repeat like any other: `ScoredOnceTest.aRestatedVerdictIsARepeat`.

## Since then

Nothing is restated any more: the 200 says `expired`, by the page's stamp alone. The tests are `LateRetriesTest` and `WaitingPagesTest`. See [retries](../retries.md).
