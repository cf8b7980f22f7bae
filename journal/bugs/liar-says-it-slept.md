# liar-says-it-slept

**Found by** the simulator, seed 1100094 at `cc1d6dde`.

**How it showed.** After a power cut of all but a suspended liar, one node brought back blocks that had ended half a minute before, marked `stale`. In a directed test one liar of 7 added a day to every `until` at five nodes, with no mark.

**Cause.** A node that starts while few seats keep the time doubts it by as much as those are behind. It took the (f + 1)th highest of their times. With f liars and one honest keeper that is a liar's, up to a week behind.

**Fix.** The doubt is also bounded by the (f + 1)th lowest, so some honest keeper is that far behind.

**Test.** `MeshClockTest.oneKeeperAndALiarWhoSaysThatItSleptProlongNoBlock`

**Cost.** Up to f honest keepers that are behind raise no doubt beside one that is not. They raised none by themselves before.

## The rest of that sweep

Of seeds 1100001 to 1100200, five failed.

| seed | what happened |
|---|---|
| 1100180 | The judge. A guest whose sponsor was retired heard nothing more, said `stale`, and ended a block at its `until`. The judge held it to a renewal that it could not have heard |
| 1100015, 1100047, 1100118 | Not traced: repair, freshness or a change of roster took too long |
