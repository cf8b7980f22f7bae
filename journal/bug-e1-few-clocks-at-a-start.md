# E1: two wrong clocks and three liars took a starting mesh a year ahead

**How it showed.** All 16 simulated seats stop, and nine start first. Three lie about the time and two have wrong clocks; or nobody lies and five have. The other
eleven clocks are right. The mesh ran a year ahead for good, and every block ended at nodes that said `fresh`.

**Cause.** The first time was the median of those who had answered, and since [S3](bug-s3-clocks-that-step.md) nodes that know the time outrank all clocks.
So a quarter of the seats decided for the rest.

**Fix.** A node starts at a time only if it has surely come, to within a minute: by more keepers or stamps than can be liars, or by most clocks of its whole sample,
with those who are silent counted against (`ClockReadings.hasSurelyCome`). Otherwise it warns, and waits.

**Test.** `FewWrongClocksTest#thoseWhoStartFirst*`, and `aBareMajorityStarts*` for what still starts.

**Cost.** After all nodes were down for over a minute, each clock that is over a minute behind, a liar's too, takes one more seat to start the mesh.

**Left: E1-most.** Wrong clocks that are most of the mesh together with the liars still take it ahead, if all nodes were down
(`FewWrongClocksTest#norDoLiarsAndWrongClocks*`). No fix exists. Take 16 seats, of which nine start and the others are still down:

- In one world two minutes have passed. Six clocks are a year ahead, and three liars act as honest nodes with such clocks.
- In the other a year has passed, and all nine are honest and right.

Each of the six has the same disk and the same clock in both, and gets the same messages, so it does the same. In the second world they are a connected majority, which must turn `fresh`,
and without the blocks that ended a year ago. So they do that in the first. To wait for more seats, or to go on from the stamps, only moves the broken promise to the second world, in which nothing is faulty.

The proof needs the other seven to stay down for the minute that a start may take. In the test they start 6 s later. For that case a node could wait for them, and stay `stale` if more
of them deny the time than can be liars, unless the rest outnumber them by the liars too. That would slow every start after an outage, and stop a mesh with a large minority of slow clocks. It has not been tried.

The same few as above can still start the mesh behind, though no earlier than its newest stamps, so blocks then last longer by the outage.
