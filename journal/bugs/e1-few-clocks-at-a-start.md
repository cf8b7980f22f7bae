# E1: two wrong clocks and three liars took a starting mesh a year ahead

**How it showed.** All 16 simulated seats stop, and nine start first. Three lie about the time and two have wrong clocks; or nobody lies and five have. The other
eleven clocks are right. The mesh ran a year ahead for good, and every block ended at nodes that said `fresh`.

**Cause.** The first time was the median of those who had answered, and since [S3](s3-clocks-that-step.md) nodes that know the time outrank all clocks.
So a quarter of the seats decided for the rest.

**Fix.** A node starts at a time only if it has surely come, to within a minute: by more keepers or stamps than can be liars, or by most clocks of its whole sample,
with those who are silent counted against (`ClockReadings.hasSurelyCome`). Otherwise it warns, and waits.

**Test.** `FewWrongClocksTest#thoseWhoStartFirst*`, and `aBareMajorityStarts*` for what still starts.

**Cost.** After all nodes were down for over a minute, each clock that is over a minute behind, a liar's too, takes one more seat to start the mesh.

## E1-most: liars and wrong clocks that are a majority together

**How it showed.** Three liars and six clocks that are a year ahead start first, and the seven right clocks 6 s later. Most honest clocks are right, and every block ended.

**Cause.** Most clocks sufficed though liars were among them, and nobody waited for the rest.

**Fix.**

- If the seats that have not answered could overturn the time, either way, a node waits 10 s for them (`ClockReadings.mayBeOverturned`). It does not if an honest node keeps the time already, or if the mesh has never run.
- If more clocks deny a time than can be liars, and the others less the liars do not outnumber them, they may be most of the honest clocks. The node then takes [their median](m3-liars-whose-clocks-wander.md) (`undisputed`),
  though none before the newest stamps. A time that is behind ends no block, and a restart on right clocks mends it.

So the mesh does not start ahead if most of the honest clocks are right and answer in those 10 s. Above 129 seats that holds of each node's sample.

**Tests.** `FewWrongClocksTest#norDoLiarsAndWrongClocks*`, `whetherTheRightClocks*` and `slowClocksThatStartFirst*` failed before. `norDoSix*` and `aBareMajorityWaits*` bound the cost.

**Cost.** After all nodes were down, a start with under 60% of the seats takes 10 s longer (under 72% of the sample, above 129 seats).
And 7 slow clocks of 16, liars included, now always start the mesh behind, by the outage at most, so blocks last longer by that. Before, that took 5 of the first 9 to answer.
No choice of a time gets both right: 9 right clocks against 7 slow ones look like 6 that are ahead and 3 liars against 7 right ones.

## E1-near: the same, by a few minutes

**How it showed.** Nine of 16 start on clocks that are five minutes ahead, three of them liars, and the right clocks 6 s later. The mesh ran five minutes ahead, and its blocks ended that much early.
On 11 real processes, six that were 450 s ahead and started 5 s early left all `fresh` without a block. With the fix all kept it.

**Cause.** If no clock said that the outage was over ten minutes, the wait was 2 s. The full wait kept 4 seats of 7 from showing their blocks within 10 s of a two-minute outage
(`SeatsThatCannotWriteTest#theSurvivorsOfACrash*`), since catching up takes over 6 s more. A wait of 7 s failed that test too.

**Fix.** The wait is never shortened while those who have not reached the time may be over half of the honest clocks (`ClockReadings.mayMostHonestClocksDeny`). Three of 7 can be only half.

**Tests.** `FewWrongClocksTest#norByAFewMinutes*` and `aBlockThatHasEndedOnlyByTheirClocksStays` failed before.

**Cost.** After all nodes were down for one to ten minutes, a start with under 60% of the seats can take 8 s longer, as after a longer outage. Meshes of up to 10 seats are as before.
Six real nodes of 11, on a very busy machine, showed their block 19 s after their API answered, against 10 s (one run each). That leaves little of the promised 20 s.

## E1-half: just half of the honest clocks are ahead

Found by the developer of E1-near's fix, in the simulator.

**How it showed.** Four of 7 start five minutes ahead, one of them a liar, and the three right clocks 6 s later. The wait was still 2 s, so the mesh ran ahead.

**Fix.** They catch up during the wait. After 2 s they take their time as *tentative*, and show their blocks by it, as `stale`. They name it to no peer and stamp no page, so those who start later go by the clocks alone.
When the 10 s are over, or enough have answered, they keep it, or go back and catch up anew (`MeshTime.endTheWait`).

**Tests.** `FewWrongClocksTest#norIfJustHalf*` and `andABlockThatHasEndedOnlyByThatHalfStays` failed before. `fourRightClocksOfSeven*` and `theSurvivorsOfACrash*` bound the cost.

**Cost.** After an outage of all of up to ten minutes, a majority that is one short of a wide one, such as 4 of 7 or 5 of 9, takes verdicts up to 8 s later. It shows its blocks as early as before, and was never `fresh`.
Verdicts that had expired only by the tentative time may be missing from the own tallies of those who go back.

## Left: E1-late

If the right clocks stay down, the others still take the mesh ahead (`FewWrongClocksTest#norIfTheRightClocksStayDownForAMinute`). No fix exists. Take 16 seats, of which nine start and the others are down for another minute:

- In one world two minutes have passed. Six clocks are a year ahead, and three liars act as honest nodes with such clocks.
- In the other a year has passed, and all nine are honest and right.

Each of the six has the same disk and the same clock in both, and gets the same messages, so it does the same. In the second world they are a connected majority, which must decide within 20 s,
and without the blocks that ended a year ago. So they do that in the first. To wait longer, or to go on from the stamps, only moves the broken promise to the second world, in which nothing is faulty.
The wait is half of those 20 s, and the rest is left for catching up. So the proof does not cover right clocks that come 10 to 20 s late.
