# P2: new witnesses vouched for a forker's other branch

**Found by** [an independent review](../review-logs.md).

**How it showed.** A captured seat gave its other branch to seats that were no witnesses, to keep. Retirements then made witnesses of some of them.
With six liars they were most witnesses and more than can be liars, so a read answered 200 with that branch, against the honest witnesses.

**Cause.** The word of so many witnesses counts as proof because one of them is honest. But an honest new witness, like a wiped one, has its pages on another's word.

**Fix.** Once a log has forked, a witness whose disk has never passed a `BranchCheck` of it holds all its pages in doubt: they are no vote and no copy, and a local read of them is a 503.
The doubt ends only for the pages that pass. What a node took as a keeper is checked even if it was there at the start.

**Tests.** `ForgedPagesTest.newWitnessesDoNotVouchForWhatTheyWereGivenToKeep`, `aWipedWitnessShowsNoPageOfAForkerBeforeItHasCheckedIt`.

**Cost.** A new or wiped witness gives no local read of a forker's log until it has checked it, and none at all of pages for which too few vouch. No format changed.

Until the fork is proved nothing is in doubt, but only [checked pages](c1-pages-beyond-the-end.md) are votes in a read. A keeper has none, whichever roster the reader goes by.
