# E2: when most machines were frozen, the others could not write

**Found by** [an independent review](../review-time-and-edges.md).

**How it showed.** Nine of 16 simulated machines stand still for two minutes, as under a hypervisor, and cannot tell for how long. They wake with the old time and are
the majority, so the seven that ran step back. Those have just sealed a page by the true time, and take no verdicts for as long as the freeze was. A block that ended
meanwhile stays at the nine and not at the seven, and all say `fresh`. Where Linux reports the suspension, `Suspension` should prevent it.

**Cause.** Since [S3](s3-clocks-that-step.md) the majority of running nodes sets the time, whatever the clocks say.

**Why the nine do not step forward.** They see their clocks jump, and seven seats that keep that time. A bad time server, three liars and four nodes that have just
restarted look the same, and following those would end every block.

**Fix.** A node stamps a page only by a time that most of its sample have borne out in the last 5 s (`MeshTime.isGoodForStamps`). After a longer gap it waits until most of
the whole sample agree with it, or for 3 s. And a node whose time has gone back catches up as if it had been away, so it has the blocks again that it had dropped.

**Tests.** `FewWrongClocksTest#thoseWhoStayedAwake*`, `aBlockThatEndedWhileMostWereFrozen*`, `afterMostWereFrozen*`.

**Cost.** After a loss of the majority, the first page waits for a round of probes, and up to 3 s more if liars or wrong times keep most from agreeing. No format changed.

**Left.** The time of the freeze does not count, so blocks last that much longer, at all nodes alike. After a freeze of under 15 s, the others may wait as long to write.
