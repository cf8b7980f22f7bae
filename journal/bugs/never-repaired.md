# never-repaired

**Found by** [a review](../review-of-decisions.md#the-six-suspicions-of-the-review-before), and then shown on simulated time.

**How it showed.** With three seats of ten dead and links of 700 ms, a wiped node was `repaired` in 6 s. If liars kept frames waiting there, it never was.

**Cause.** Only a poll tells where a dead seat's log ends, and a node that was behind began none for upkeep. The same held up the takeover of logs, and marks that had to catch up.

**Fix.** It polls at a tenth of the rate, unless it is over 2 s behind. Later than that, a poll could time out on answers that it has yet to read.

**Test.** `FloodedRepairTest`

**Cost.** Up to 300 questions a second from a late node among 3,000.
