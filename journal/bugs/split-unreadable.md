# split-unreadable, no-known-end: a stolen key made acknowledged entries unreadable

**Found by** a model that wrote none of the code, comparing the limits with the promises.

**How it showed.** After a thief had split a log, every plain read was a bare 503 for good. The acknowledged page was on disks, but no read gave it.

**Cause.** A read gave all or nothing. And a head took as many endorsers after a proven fork as before, one more than the seats that had acknowledged it besides its author.

**Fix.** A forked author counts as one of the f, so the true page turns final if its seats stand by it, wherever A is W. Otherwise the 503 has the proved entries, and the branches that follow as `disputed`, at any node.

A 200 is impossible there. Of 7 seats, three honest ones have each page, and either three acknowledged theirs with the author. Both stories leave the same bytes at every honest seat. Nor may a 200 stop before the split, since a short one means that the log ends.

**Test.** `StolenKeyTest.everyNodeGivesTheProvedEntriesOfASplitLogAndBothBranchesAsDisputed`, and the next.

**Cost.** Such a 503 takes up to four more searches. It shows the four most common branches, so a rare one can be left out.

**Second attempt.** [Letting the older branch win](../older-branch.md) cured this, and lost an acknowledged page in the mirror case. That page also has the proof that no rule serves both.

**Cure.** The readers could not be mended, so [the 200 waits for more](../two-ways-to-acknowledge.md): W + f marks, or W seats that have the page as final. `SplitLogTest` and `lab/cases/logs/split-log.py` show it.

**no-known-end stays, as a limit.** Where the honest seats are split evenly, nothing was acknowledged. To say so, a reader would have to count denials of every branch, and each seat would have to promise never to take one as final. The read is a 503 with every acknowledged entry in `proved`.
