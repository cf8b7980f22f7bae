# Do the seeds find the bugs of closings?

*Status: a check. Subject: rosters.*

A random seed can end as the scenario `any-closing` does: with a retention or an archive, and then a new key, a forced roster or rosters in a row. That had not been shown to find anything.

Three fixes were taken out together, and `simulate --scenario any-closing --seeds 1..20` was run.

| taken out | what it does |
|---|---|
| `HandedOverLogs.limit`, for retired keys | A retired key's log ends with its row |
| `RosterChange.mayMoveOnTo` | A sealed term is passed over only while its keys run |
| `Handover.laggingLogs` | A seat that lags asks for final heads |

With the fixes all 20 passed. Without, 11 failed. In three a log grew after its end was read, which is the first row. In eight the mesh stayed `stale`. Those were not traced, so they are not told apart between the other two.

**Not shown.** The same through `random`, which draws that ending for a part of its seeds. And the deletion of a page that no archive has: `ExpiredPages` is in `node`, so only `ExpiredPagesTest` and the cases reach it.

## Seeds that fail

Both fail at `c70dadfb` too.

| seed | what happens |
|---|---|
| `any-roster` 18 | The judge asked for a page that was never acknowledged, and that a retired key had signed on the small side of a cut |
| `dripped-handovers` 5 | Among 21 seats, four liars drip votes through four rosters in 24 s. A node turns `stale` 2 s after the last. Not traced |
