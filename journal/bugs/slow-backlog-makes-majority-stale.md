# slow-backlog-makes-majority-stale

**Found by** a model that worked on speed, when a change of timing made a scenario fail.

**How it showed.** `BlocksInACutTest.aBacklogThatTakesLongToFetchLeavesTheLargerSideFresh` failed at `74889cb9`, and passed again later. A node of the larger side was not `fresh` in round 8 or 9, which is 16 to 20 s after the heal.
The test passes by the luck of its one seed. With seeds 2 to 11 in `ScriptedMesh.of`:

| code | seeds that fail, of ten |
|---|--:|
| `514f5c06` | 6 |
| After [the changes to chores](../chores.md) | 5: seeds 2, 5, 7, 10 and 11 |
| The same, without the offset of seals, the quick fade and the shared syncs | 8 |

**Cause.** Not traced, nor for how long the node stays `stale`.

**Fix.** None.

**Test.** None that is expected to fail. Any change to `core` changes which seeds do, and ten take minutes.
