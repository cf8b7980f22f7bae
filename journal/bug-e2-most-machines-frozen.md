# E2 (open): when most machines are frozen, the others go back in time

**How it shows.** Nine of 16 simulated machines stand still for two minutes, as under a hypervisor, and cannot tell for how long. They wake with the old time and are
the majority, so the seven that ran step back. Those have just sealed a page by the true time, and take no verdicts for as long as the freeze was. A block that ended
meanwhile stays at the nine and not at the seven, and all say `fresh`. Where Linux reports the suspension, `Suspension` should prevent it.

**Cause.** Since [S3](bug-s3-clocks-that-step.md) the majority of running nodes sets the time, whatever the clocks say.

**Why the nine do not step forward.** They see their clocks jump, and seven seats that keep that time. A bad time server, three liars and four nodes that have just
restarted look the same, and following those would end every block.

**Left to try.** A node that has been without a majority drafts nothing until its time is borne out again. One that steps back reads its sample's decisions from the start.

**Tests.** The two of `FewWrongClocksTest` that are marked E2.
