# T1, A2, L14: liars lifted a block by topping up old clears

**How it showed.** Above 300 seats, accusers are quiet about a blocked prefix. Liars added their clears to an old honest one, and fresh nodes
lifted until the newer accusations had been told: for 0.2 s on real processes with the accusers paused, and for seconds (simulated) at one node of a
slow mesh that was shown the last clear first.

**Cause.** Any page stamped 1.5 s after the clears counted as its author's answer. The author need not have read them.

**Fix.** A page is an answer only if it names the prefix ([the rule](../second-core/telling.md#answering-clears)). A seat answers for itself, and then for the
logs that it holds, so the dead, the slow and liars who never answer hold nothing up. The wait of 3 s stays, for pages that are on their way. The new
condition has no time in it. At first any 40% of the holders were enough. But those who answer first are those who hold no slow log, so
at 3,000 seats they would have spoken for accusers that none of them holds. It now also takes most of each log's own witnesses. Saying how far a seat has read most logs would not do: the clear that matters is in one liar's log.

**Tests.** `HeldBackPromisesTest.toppedUpClearsLiftNothingWhileTheAccusersArePaused` and `norWhileTheAccusersAreSlowToHearThem`;
`DecisionEngineTest.aPageIsAnAnswerToClearsOnlyIfItNamesTheirPrefix` and `aLiftWaitsForTheWitnessesOfTheLogsThatHaveNotAnswered`.

**Cost.** Two answers of about 6 bytes from every seat for each contested block, and again every 5 minutes while the contest lasts: at 3,000 seats,
6,000 beside the 630 clears (model). A node keeps two bits a seat for each. Such a prefix is not quiet for up to 10 minutes. Holders read the logs that do not answer.
The format of `news` and `LastPage` grew (`repmesh/14`). Older pages are still valid.

## Witnesses answered for pages that they lacked

**How it showed.** The accusers were dead, only a paused keeper held their last pages, and liars lifted the block.

**Fix.** A witness hears every header, so it knows when it lacks a page with untold entries. Its answer names such logs, and it answers again once it has fetched and read them.
A log that most of its answering witnesses lack counts as a certain accuser, in place of what it has told. That is overlooked once no more seats than can be liars have failed to answer,
or liars could stop lifts by sealing pages that nobody gets. An honest page is then missed only if all its holders, the private keepers too, are among those seats or lie.
A node that is stale only because it waits goes on with repair, since it may be waiting for that.

**Tests.** In `SilentReportersTest`: `norIfOnlyAKeeperHoldsWhatTheyHaveAccusedSince`, `aLiftWaitsForPagesThatTheWitnessesLackAndComesIfTheyHoldNoAccusation`, and the guard `pagesThatLiarsHideHoldUpNoLiftByThemselves`.

**Cost.** An answer can list logs (`repmesh/15`). Older pages are still valid. While liars and absent seats together are over 20%, liars who hide pages can hold up a lift ([H10](h10-liars-hold-up-a-lift.md)).

## Witnesses answered for logs that had answered them (T1-late-relay)

**How it showed.** On 48 real nodes with 2 cores, and no dead accuser. A top-up lifted at 7 fresh nodes for up to 1.4 s.

**Cause.** A witness tells nothing for a log that has answered for itself. A node at which that page was late took the witnesses' answers for the log's.

**Fix.** An answer names the logs that its witness has told for, and counts only for those.

**Test.** `SilentReportersTest.witnessesDoNotSpeakForALogThatHasAnsweredThem`. The real run has not been repeated.

**Cost.** Two bytes in each such answer, and about two more for each silent log that it witnesses. Four logs count as one more answer. A lift waits for a living accuser's page that is late here.

## Witnesses lied

**How it showed.** Liars were most of the witnesses of a dead accuser's log, and said that they had told for it. Every node lifted (simulated).

**Cause.** A majority of witnesses was believed, and liars can be all of them. No rule on the answers alone mends that: to heed one witness that objects lets liars object for every dead log.

**Fix.** No witness is believed about what a page holds. A node has every header, so it knows which pages left entries untold. A log that has not answered, and has such a page from
between the clears' time and the contest, counts as a certain accuser until **the node has read those pages itself** (`UntoldReader`) and has heard every accusation that it found there.
It reads only if the lift hangs on such logs. The witnesses' answers are still needed, for pages whose headers may be late here.

**Tests.** `LyingWitnessesTest`, of which the three cases that must lift nothing lifted without the fix, and `ContestsTest.witnessesThatLieDoNotOutvoteOneThatLacksThePages`.

**Cost.** Nothing is read unless the silent seats and the newer accusers together are 21%. Then a lift takes a few round trips more, and nodes say `stale` if that passes 10 s.
At 3,000 seats, if 40% die a minute after the first of the clears, each node reads up to 100 MB, for 128 lifts at a time, and these can take minutes (arithmetic, not run).
Each node keeps about 10 MB there on which entries were untold. Hidden pages are no longer overlooked when all but the liars have answered, which is what is left of [H10](h10-liars-hold-up-a-lift.md).

## What is left

- [More ways](../review-held-back.md) were found by attacking this fix, the last being [H8](h8-answers-without-names.md).
- For a page whose header [has yet to reach a node](j5-a-header-that-all-forgot.md), there are only the witnesses' word and the waits, unless [J4's rule](j4-a-top-up-after-a-short-cut.md) applies.
- A lift that the sample attests needs no answers if this node lacks its clears, or holds the block alone, since none would come. An honest node has then made it.
