# M3: liars whose clocks wander kept a mesh from starting

**How it showed.** All 16 seats started after an outage, four with clocks five minutes slow. Three liars named another time in each answer, up to 52 s after the slow clocks. No node was fresh after two minutes.
Before [E1-most's fix](e1-few-clocks-at-a-start.md) that mesh started.

**Cause.** A node takes a time other than its clock's only when two rounds agree on it. In a dispute it took the latest of the earlier clocks, which was a liar's.

**Fix.** It takes their median.

**Test.** `FewWrongClocksTest.liarsDoNotKeepAMeshWithFourSlowClocksFromStarting`.

**Cost.** If the slow clocks differ, a mesh that starts behind is further behind, still by the outage at most.

## M3-median: liars who can move the median

**How it showed.** With five slow clocks the median of all 16 is a liar's, and the mesh did not start while they went on. Four did if they differed by seconds. Found by [a review](../review-third-log-fixes.md) of E1-most's fix.

**Cause.** Two rounds had to agree, and liars could spoil every one.

**Fix.** After four rounds that each named another time, a node takes the earlier of the last and the next (`MeshTime.start`). Both say that it has come, and liars could have had it by standing still.
Nodes that start apart then move to the median of their times, as ever.

**Tests.** `FewWrongClocksTest.norOneWithFive` and `norOneWhoseSlowClocksDiffer` failed before.

**Cost.** Such a mesh starts at the earlier time, which is within the range of the honest clocks.

A node that has a time still needs two rounds that agree before it jumps. The same rule was built for it and left out, since none of nine simulated attacks on those rounds held a node up.

## M3-split: liars held the nodes to two times

Found by the developer of M3-median's fix, in the simulator.

**How it showed.** Five of 16 clocks are five minutes slow. Three liars name one time to six honest nodes and another to seven, and claim to keep it. The groups stayed 198 s apart, and all said `fresh`.

**Cause.** A node moved only to what most keep, and with the liars each group was a majority.

**Fix** (`TimeSplit`). Without liars a minority gives way within a round, so a split that lasts is their work.

- A node goes forward if for 5 s a later time is kept by more than can be liars, and by so many that liars could make them half. That time is no later than an honest node's.
- With many seats down the later group can be too small to be told from liars. It goes back after 10 s, if more than can be liars keep the earlier time.
- A node that has moved so is not drawn back for 10 s, in which the rest of its group follows.

**Tests.** `FewWrongClocksTest.liarsDoNotHoldTheHonestNodesToTwoTimes` and five cases of `howeverTheyAreDivided` failed before. `liarsAndNodesThatWereFrozen*` bounds the cost.

**Cost.** The groups are still apart for those seconds, and can say `fresh` in them. Two honest nodes of 16 that stay ahead for 5 s, while they answer all but hear no majority, can now take the mesh forward with the help of three liars.
Above 129 seats each node goes by its sample, and that was not tested.
