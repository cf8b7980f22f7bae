# split-unreadable, no-known-end: a stolen key made acknowledged entries unreadable

**Found by** a model that wrote none of the code, comparing the limits with the promises.

**How it showed.** After a thief had split a log, every plain read was a bare 503 for good. The acknowledged page was on disks, but no read gave it.

**Cause.** A read gave all or nothing. And a head took as many endorsers after a proven fork as before, one more than the seats that had acknowledged it besides its author.

**Fix.** A forked author counts as one of the f, so the true page turns final if its seats stand by it, wherever A is W. Otherwise the 503 has the proved entries, and the branches that follow as `disputed`, at any node.

A 200 is impossible there. Of 7 seats, three honest ones have each page, and either three acknowledged theirs with the author. Both stories leave the same bytes at every honest seat. Nor may a 200 stop before the split, since a short one means that the log ends.

**Test.** `StolenKeyTest.everyNodeGivesTheProvedEntriesOfASplitLogAndBothBranchesAsDisputed`, and the next.

**Cost.** Such a 503 takes up to four more searches. It shows the four most common branches, so a rare one can be left out.

**Second attempt.** [Letting the older branch win](../older-branch.md) cured this, and lost an acknowledged page in the mirror case. That page also has the proof that no rule serves both.
