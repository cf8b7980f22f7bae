# split-hidden-at-holders: no local read gave a split log's acknowledged entries

**Found by** `lab/promises/check.py stolen-after-a-cut`, on real nodes.

**How it showed.** With every fault over and the fork proved, `local=true` was a 503 at all honest nodes. At `9324ebbe` the true holders gave the entries.

**Cause.** The fix of [local-forgery](local-forgery.md) allowed nothing provisional after a proved fork. A page then needed W marks, which neither branch has.

**Fix.** A local read of a forked log gives the node's own line, with `provisional_from` at the first page that lacks W marks. It is still a 503 where N − A + f + 1 seats lack the page, the author counting as one. Counting the marks for the page would not do: the thief could hide it by denying its own.

**Test.** `StolenKeyTest.theHoldersOfAnAcknowledgedPageStillGiveItOnceTheForkIsProved`, and the next. The test before them demanded a 503 at a misled seat after the proof, and now demands the mark. Its old demand is the test of local-forgery, which is open.

**Cost.** Such a read waits a second for denials. A misled seat sees what a true holder sees, so it gives its forgery, marked, after the proof too. The scenario's judge ignores the mark, and so reports that as `unaltered`.
