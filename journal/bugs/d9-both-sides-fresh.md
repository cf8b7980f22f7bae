# D9 = A5 = L10: liars kept both sides of a cut fresh

**How it showed.** Three liars of 16 talked to both sides of a cut of 6 and 7, and passed nothing across. Both sides stayed `fresh` and took confirmations, each without the other's blocks.

**Cause.** Fresh took direct answers from over half the seats, and liars count on both sides.

**Fix.** `Assurance`: a node says fresh only while more than (*N* + *f*) / 2 seats have answered it directly within 9.5 s. Where its sample cannot tell, a second `Census` asks more seats.
All else still runs on a bare majority (`Freshness.keepsUp`), so such a node tallies, blocks, lifts and repairs as before. When the wide majority is back, it first [compares decisions](d8-two-outages.md).

**Tests.** `FreshButWrongTest`: `liarsWhoTalk...`, `withSevenOfSixteenAway...`, `theSmallerSide...`.

**Cost.** With 40 to 50% of the seats away or silent, the rest say `stale`, refuse confirmations and invitations, and are not ready for a load balancer.
Above 129 seats, the census starts with about 15% away, and near 40% it probes every seat every 3 s. A sudden outage of that size may make a node stale until its census has grown.

**Left.** A side that is wide only with the liars' help stays fresh, and lacks what the smaller side blocks if that has 21% of the seats. It cannot tell this from an outage of under 40%, in which it must be fresh.
`FreshButWrongTest#norIsTheLargerSide*` shows it, marked as expected to fail.

**Why no rule mends that.** Split 16 seats into three liars, 6 in the east and 7 in the west, and take three runs.

1. The east is dead, and nobody lies. The other 10 must be fresh, as with any outage under 40%.
2. The west is dead, and nobody lies. The other 9 are a majority, so they must acknowledge four accusations from the east.
3. The sides are cut apart. The three act to the west as in the first run, and to the east as in the second.

In the third run each side gets the very messages of the run that it copies. So the east acknowledges a quorum, and the west is fresh without its block. Nothing about the rules was assumed.

So one of the two duties has to go: with *A* seats enough to acknowledge and *F* to be fresh, it takes *A* + *F* > *N* + *f*. Either nodes say `stale` from 30% away (*F* = 11 here), or they acknowledge nothing from 40% away (*A* = 10).
Each breaks another [promise](../../docs/promise-list.md), in outages that need no liar. And above 32 seats neither is enough, since an island with a witness in most cells can acknowledge too.

**A first try** allowed the 30 s of promise 4. On real processes (`liars-bridge`) the smaller side was then fresh for 27 s without a block that was due.

## Liars topped up a clear on the larger side

**How it showed.** Simulated. One honest seat clears a block, the smaller side accuses anew, and the liars add their clears. The larger side lifted the block.

**Fix, up to 300 seats.** [J4's rule](j4-a-top-up-after-a-short-cut.md) holds with no break too, while the seats out of reach would be a majority with the liars: over 30%, or 6 of 16.

**Tests.** `FreshButWrongTest.norDoesItLift*`, and the first four of `HiddenAccusationsTest`. All lift without the fix.

The larger side sees the same as if the smaller were dead and the clears true. So each case is either a false lift or a late one, and these three are open. Their tests are in `HiddenAccusationsTest`, marked.

- **D9-late is the cost.** With over 30% away, true clears that took over 5 s to gather lift nothing, and the nodes say `stale`. That lasts until enough seats are back, 21% clear within 5 s, 41% have cleared, or the block ends.
  Liars can play absent. Promise 3 comes first.
- **D9-quick.** If the honest clear, the accusations and the top-up all come within 7 s, the larger side lifts. The accusations are not owed there by then, and the liars could as well have topped up before they came.
  **Tried:** quick clears wait like slow ones. The test then passes, and `soDoSomeWithSixDead` and `clearsThatTakeThreeSeconds*` fail: with six seats dead and no liar, nothing under 41% lifts, and all say `stale`. It was left out.
  **No rule passes both.** In the second of those tests the east is dead, and seats 0 to 2 are honest and clear 3 s after seat 15. In D9-quick's they lie, and send the west just what they would send then.
  The east must acknowledge, since with the three it is a majority and the west may be dead. So the west gets the same messages in both runs. Promise 33 demands the lift in one, and promise 7 forbids it in the other.
- **D9-large.** Above 300 seats the larger side lifts as before. The rule was built for all sizes, and failed `SilentReportersTest.pagesThatLiarsHideHoldUpNoLiftByThemselves` and `aLiftWaitsForPagesThatTheWitnessesLack*`.
  Those demand a slow lift with 9 seats of 25 out of reach, in the first 20% dead and the liars. To close it, drop `!holdsBack` in `AbsentSeats`, give up those lifts, and accept D9-late at all sizes.

## One seat that answered ended that wait

**How it showed.** On 11 nodes the larger side rightly held such a lift. Then one seat of the smaller side answered probes but gave no pages, and the block was lifted.
Found by an independent tester of the lifts, on real processes.

**Cause.** A seat counted as in reach 3 s after its first answer, whatever it did next.

**Fix, for a link that opens for moments.** It counts only once it has gone on answering for those 3 s (`Probes.inTouchMillis`). That can delay such a lift by one more round of probes, 1 to 3 s.

**Test.** `HiddenAccusationsTest.norIfOneEasternSeatAnswers*`.

**D9-back.** A seat that went on answering still counted although it had lost its disk, or took over 3 s to pass on its pages.

**Fix.** While a lift hangs on it, a seat that has come back since the clears is asked for its heads (`ReturnedSeats`). It counts as away until it has named them, and for each log until those pages are here.
A probe's answer now says when its sender last lost its disk. A seat that has lost it since the clears counts as away too, at itself as well, and in a recount. That holds only while some seat is really away, since else no wait could bring a page back.

**Tests.** `HiddenAccusationsTest`: `norIfOneIsSlow*`, `norIfOneNamesPages*`, `norIfOneComesBackWiped` and `norOnceARecount*` lift without the fix. `alsoIfAnotherHasStartedAgain*` guards a restart and a wipe.

**Cost.** `repmesh/17`: up to 8 bytes in each answer to a probe. Such a lift takes about a second longer after a seat is back. A seat that is wiped between the first clear and the lift is one of D9-late's 30%, until a dead one is back: the others see just what they see in the test.
Above 129 seats only the sample is asked. Liars can claim a lost disk, which gains them what staying away does.
At first forkers could too, and held up a true lift in the simulator (`--nodes 24`, seed 60). The tally now passes their word over (`orIfAForker*`).

## Seen on real processes

In `bridged` (seed 303, on `b72dba15`, 16 nodes on four full cores), three nodes of the larger side said `fresh` with a block for up to 11.4 s after its deciding clear was acknowledged.
Their side had 14.9% of clears. The rest was one verdict of the smaller side, which could cross only through liars who drop pages. Blocks took 5 to 9 s to cross the other way at that time, and a lift then waits 3 s or more.
The three other lifts in the cut needed no verdict from across it, and came within 4 s of their last acknowledgement. The record does not show when the page arrived.
