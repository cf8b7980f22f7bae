# LA1: nodes that gave up a tentative time lost their local blocks

Found by an independent tester of the logs and clocks, on real processes.

**How it showed.** After an outage of all, four of 7 started with clocks 400 s ahead, and the three right clocks 6 s later. The mesh's time came right, but the four said `fresh` without their own `local` blocks.

**Cause.** They had replayed their own verdicts at the [tentative time](e1-few-clocks-at-a-start.md), by which those had expired. Nothing read them again.

**Fix.** A node that goes back from a tentative time reads the last life of its own log from its disk again, in a mesh of any size (`LoggedVerdicts`).

**Test.** `FewWrongClocksTest.nodesThatGoBackFromATentativeTimeKeepTheirLocalBlocks` fails without it. It also shows that a cleared block stays away, and that the other ends on time.

**Cost.** That one reading.

**Left,** from reading. A node that has lost its disk too gets back only the pages that it has fetched by then.
