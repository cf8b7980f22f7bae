# H6: fresh without a block whose accusers all died untold. Open

**How it shows.** Above 300 seats, in a mesh with 0.5 s more delay each way. A quorum accuses a new prefix and dies before any of it is told. The block comes after 12 s if witnesses hold the pages,
and after 24 s if only a keeper does. Nodes say `fresh` throughout. With 0.3 s it comes in 8 s.

**Cause.** The holders' patience and waves stretch in a slow mesh ([T5](bug-t5-fresh-while-a-block-waits.md)). The prefix looks cold, so no node knows that it waits.

**Tests.** `SilentReportersTest.orElseNoNodeIsFresh`, and `alsoInTimeInASlowMesh` for the lateness itself (T5). Both are marked.

**Not fixed.** A node could count as current only up to when all but 13% of the seats had written or been spoken for. By that measure a slow mesh with so many seats dead would stay stale (by reading),
which is [V3](bug-v2-healthy-nodes-turn-stale.md) for good. What is left to try is a shorter patience for a log that has no link, measured on a late mesh of hundreds.
