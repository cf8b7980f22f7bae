# restart-in-a-cut-drops-blocks

**Found by** a model that wrote none of the code, testing cuts on real processes.

**How it showed.** Two of 7 seats were cut off, and listed their quorum. One restarted with a right clock. Until the heal it said `none`, and signed nothing, so its side made no new quorum either.

**Cause.** A start took the time only from over f keepers or most clocks. Without it a node hears, tallies and signs nothing, and an uncertified quorum was only in memory.

**Fix.** The time is noted beside the boot marker, by how long the machine has run. A node that has asked most seats in vain resumes it, in the state of [one whose clock has stepped](clock-step-stops-pooling.md).
After a reboot there is only a guess, and the node may sign nothing anyway. So while it is not current it saves its uncertified quorums, and a start enforces them. No vote rests on them. It misses no new quorum, since that takes about as many signers as can tell it the time.

**Rejected,** by reading.

| option | why not |
|---|---|
| Count the node's own clock among the f + 1 | One fast clock and f liars would then be f + 1 keepers, and take the mesh ahead for good |
| Replay and tally the spool by the guess | A guess that is behind skips pages as from the future. One that is ahead drops quorums for good, and dates lifts in the future |
| Resume the boot's time at every start | The other seats know better after a long absence, and a mesh that was suspended while it was down would stay behind |

**Test.** `TimeInACutTest.soDoesOneWhoseNodesRestart`, `afterRebootsItKeepsItsBlocksUntilTheyAreCertified`

**Cost.** A restarted side signs again after 3 s, or 15 s among 3,000 seats. A node that is not current writes about 25 bytes for each uncertified quorum, every 30 s if they are many. A power cut can take the quorums that were found since.
