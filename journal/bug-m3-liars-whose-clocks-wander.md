# M3: liars whose clocks wander kept a mesh from starting

**How it showed.** All 16 seats started after an outage, four with clocks five minutes slow. Three liars named another time in each answer, up to 52 s after the slow clocks. No node was fresh after two minutes.
Before [E1-most's fix](bug-e1-few-clocks-at-a-start.md) that mesh started.

**Cause.** A node takes a time other than its clock's only when two rounds agree on it. In a dispute it took the latest of the earlier clocks, which was a liar's.

**Fix.** It takes their median.

**Test.** `FewWrongClocksTest.liarsDoNotKeepAMeshWithFourSlowClocksFromStarting`.

**Cost.** If the slow clocks differ, a mesh that starts behind is further behind, still by the outage at most.

## M3-median: liars who can move the median

**How it showed.** With five slow clocks the median of all 16 is a liar's, and the mesh did not start while they went on. Four did if they differed by seconds. Found by [a review](review-third-log-fixes.md) of E1-most's fix.

**Cause.** Two rounds had to agree, and liars could spoil every one.

**Fix.** After four rounds that each named another time, a node takes the earlier of the last and the next (`MeshTime.start`). Both say that it has come, and liars could have had it by standing still.
Nodes that start apart then move to the median of their times, as ever.

**Tests.** `FewWrongClocksTest.norOneWithFive` and `norOneWhoseSlowClocksDiffer` failed before.

**Cost.** Such a mesh starts at the earlier time, which is within the range of the honest clocks.

A node that has a time still needs two rounds that agree before it jumps. The same rule was built for it and left out, since none of nine simulated attacks on those rounds held a node up.

## Left: M3-split

Five of 16 clocks are five minutes slow. Three liars name one time to six honest nodes and another to seven, and claim to keep it. With the liars each group is a majority, so the groups stay 198 s apart, and all say `fresh`
(`FewWrongClocksTest.liarsDoNotHoldTheHonestNodesToTwoTimes`, expected to fail). Blocks of all 13 still reached all 13. Four slow clocks that differed gave 18 s.
Found by the developer of M3-median's fix, in the simulator. It is the same without that fix. The groups merged if the liars did not claim to keep the time.

Not tried: to move forward to any time that more keepers have reached than can be liars. One honest node that is ahead would then take the mesh with it.
