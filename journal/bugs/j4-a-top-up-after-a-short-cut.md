# J4: liars topped up a clear at nodes that were cut off for seconds

Found by [a reviewer of the fixes](../review-third-fixes.md) who had written none of them, in the simulator.

**How it showed.** 16 seats. One honest seat has cleared a block. Seven seats are cut off for 5 s, in which four others accuse again, acknowledged by six honest seats and three liars.
The six die as the cut ends. The liars pass on none of their pages, and add their own clears to the old one. All seven lifted the block and said `fresh`.

**Cause.** A node took the end of what it had heard of a log for the end of the log. [R4's wait](r4-pages-that-liars-hid.md) was only for nodes that had been away for 30 s, and only up to 300 seats.
[J5](j5-a-header-that-all-forgot.md) and [D9's false lift](d9-both-sides-fresh.md#liars-topped-up-a-clear-on-the-larger-side) had the same cause.

**Fix.** [One rule](../../docs/decisions.md#lifting) takes the place of that wait (`OwnTally.mayBeOutdone`, `AbsentSeats`). Only accusations between the clears' time and their completion can make a lift false.
A log is in doubt unless its pages have come up to the completion, or its author has answered directly since. The lift waits while such logs could outdo the clears, and all the honest holders of their pages may be out of reach.

- Completion goes by when the clears came here, since liars choose their stamps.
- Reach goes by direct answers. By heartbeats, liars could pass on the logs that have not accused, and so make few seats seem absent.
- Clears that were complete within 5 s do not wait. A node backs them up to 7 s, so that nodes do not part at that limit.

**Tests.** `SteeredRecountTest.liarsLiftNothingAtNodesThatWereCutOffOnlyForSeconds` and `HiddenAccusationsTest.aTopUpAfterAShortCutLiftsNothing`, also under the rules of a large mesh. All lift without the fix.

**Cost.** Slow clears that are true wait too, if they began before a cut or a restart and the seats that are silent since could have outdone them. Up to 32 seats that takes over 30% away.
Above, it takes two, who with the newer accusers are 21%. A node takes the lift from peers that had no such break. If all had one, all say `stale`, as in [J3](j3-absent-liars-hold-up-a-recount.md).

**Left.** What is left of J5 and D9, and J4-island.

## Left: J4-island

Found by reading this fix, and then shown in the simulator.

Above 32 seats [an island can acknowledge](v16-a-verdict-on-an-island.md) in the first seconds of a cut. Of 66 seats, 17 are cut off, and one of them completes a renewal. The other 49 had no break, and under 30% are away.
Ten seconds later 13 liars top up an older clear, and all 49 lift.

**Test.** `IslandRenewalTest.liarsTopUp*`, marked as expected to fail.

**Tried.** A log that fell silent since 10 s before the clears is doubted as if this node had had a break. The test then passes, and `trueClearsLiftInTimeAfterTheSameCut` fails.
Any loss of two seats while slow clears gather would hold their lift, if those and the newer accusers are 21%, as a large site is by itself. That makes D9-late a matter of ordinary faults, so it was left out.

**No rule for lifts passes both tests.** They differ only in a verdict that never leaves the island, and in whether the 13 mean their clears. So the 49 get the same messages.
What is left is to refuse that verdict, as V16's second condition does, at the price of a round of probes for each post above 32 seats. That was not built again.
