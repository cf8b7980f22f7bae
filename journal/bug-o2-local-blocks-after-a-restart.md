# O2, T4: a restart ended local blocks

**How it showed.** Above 300 seats, a prefix that only the node's own sensor had accused was `none` after a restart, and left the firewall.
At any size it left the firewall for a second or two after a lost disk.

**Cause.** Local decisions were rebuilt from the node's news, which lack what was never told. And enforcers dropped what they had inherited as soon as the node was fresh,
which can be before it has its own log back.

**Fix.** Local decisions are rebuilt from the entries of the log: at the start from the disk, so also in a cut, and then from the pages that are read back.
Enforcers wait for that too (`MeshNode.hasCaughtUp`).

**Tests.** `LocalBlocksAfterRestartTest`, and `HeldBackPromisesTest.aLocalDecisionOutlastsARestart`.

**Cost.** Above 300 seats a start reads the last ten minutes of the node's own log once more. After any start, enforcers take nothing back for up to 10 s longer.

**What is left.** A node that has lost its disk, and cannot get its log back within 10 s of being fresh, lacks its local blocks until it can. To wait longer would hold up lifts.
`HeldBackPromisesTest.aWipedNodeThatLacksItsLocalBlocksIsNotFresh` is marked for it.
