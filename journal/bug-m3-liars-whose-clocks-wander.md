# M3: liars whose clocks wander kept a mesh from starting

**How it showed.** All 16 seats started after an outage, four with clocks five minutes slow. Three liars named another time in each answer, up to 52 s after the slow clocks. No node was fresh after two minutes.
Before [E1-most's fix](bug-e1-few-clocks-at-a-start.md) that mesh started.

**Cause.** A node takes a time other than its clock's only when two rounds agree on it. In a dispute it took the latest of the earlier clocks, which was a liar's.

**Fix.** It takes their median.

**Test.** `FewWrongClocksTest.liarsDoNotKeepAMeshWithFourSlowClocksFromStarting`.

**Cost.** If the slow clocks differ, a mesh that starts behind is further behind, still by the outage at most.

## Left: M3-median

With five slow clocks the median of all 16 is a liar's, and the mesh does not start while they go on (`FewWrongClocksTest.norOneWithFive`, expected to fail). That was so before E1-most's fix too.
From reading, four do if they differ by seconds, since liars can then move the median among them. That is new, but the fix stays: without it every block ends, while this gives no wrong answer. Setting the clocks right should end it.

Not tried: while a node has no time, pass over a seat whose clock has jumped several times. Liars need move it by only a second, and a slow answer moves an honest one by half that.
