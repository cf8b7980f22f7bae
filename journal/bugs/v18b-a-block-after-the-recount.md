# V18b: a block that came after the recount hid its withheld lift

Found by reading [V18's fix](v18-a-true-lift-waits-for-absent-seats.md), and then shown in the simulator.

**How it showed.** Of 11 seats, five return from an outage as four others leave. Their recount finds true clears that it cannot be sure of. Four of the five never had the block, or have lifted an earlier one, so they have nothing to withhold.
The fifth still holds it. Once two liars attest it too, the four adopted it and said `fresh`, 12 minutes after the mesh had lifted it.

**Cause.** Such clears were kept only if they would lift a block at that moment.

**Fix.** `SecondLook` keeps the others too. If their prefix is blocked later by an older quorum, the lift is withheld from the next tick: the node says `stale`, and counts again as seats return. After a restart it counts again to find them.

**Test.** `OwedLiftsTest.aBlockThatIsAdoptedAfterTheRecount*`. Both cases fail without the fix. No test restarts a node meanwhile.

**Cost.** A row in memory for each such quorum of clears, and one more recount after a restart. Until that recount ends, the node does not know of them.
