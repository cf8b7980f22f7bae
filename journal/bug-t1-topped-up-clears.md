# T1, A2, L14: liars lifted a block by topping up old clears

**How it showed.** Above 300 seats, accusers are quiet about a blocked prefix. Liars added their clears to an old honest one, and fresh nodes
lifted until the newer accusations had been told: for 0.2 s on real processes with the accusers paused, and for seconds (simulated) at one node of a
slow mesh that was shown the last clear first.

**Cause.** Any page stamped 1.5 s after the clears counted as its author's answer. The author need not have read them.

**Fix.** A page is an answer only if it names the prefix ([the rule](../docs/telling.md#answering-clears)). A seat answers for itself, and then for the
logs that it holds, so the dead, the slow and liars who never answer hold nothing up. The wait of 3 s stays, for pages that are on their way. The new
condition has no time in it. At first any 40% of the holders were enough. But those who answer first are those who hold no slow log, so
at 3,000 seats they would have spoken for accusers that none of them holds. It now also takes most of each log's own witnesses. Saying how far a seat has read most logs would not do: the clear that matters is in one liar's log.

**Tests.** `HeldBackPromisesTest.toppedUpClearsLiftNothingWhileTheAccusersArePaused` and `norWhileTheAccusersAreSlowToHearThem`;
`DecisionEngineTest.aPageIsAnAnswerToClearsOnlyIfItNamesTheirPrefix` and `aLiftWaitsForTheWitnessesOfTheLogsThatHaveNotAnswered`.

**Cost.** Two answers of about 6 bytes from every seat for each contested block, and again every 5 minutes while the contest lasts: at 3,000 seats,
6,000 beside the 630 clears (model). A node keeps two bits a seat for each. Such a prefix is not quiet for up to 10 minutes. Holders read the logs that do not answer.
The format of `news` and `LastPage` grew (`repmesh/14`). Older pages are still valid.

**What is left.**

- The answer for held logs is wrong if most of a log's answering witnesses lie or lack the page (`SilentReportersTest.norIfOnlyAKeeperHoldsWhatTheyHaveAccusedSince`, marked). It matters only for accusers that are dead or do not answer.
- [Five more ways](review-held-back.md) were found by attacking this fix.
- It shows that the accusations are in the news, not that this node has them. For that there are still only the waits, as in a small mesh.
- A lift that the sample attests needs no answers if this node lacks its clears, or holds the block alone, since none would come. An honest node has then made it.
