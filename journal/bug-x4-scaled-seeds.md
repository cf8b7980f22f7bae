# X4: three scaled seeds fail. Open

**How it shows.** On `6d40f8ea`, `simulate --profile scaled --seeds 1..120` fails three seeds. The same seeds of `--profile mixed` all pass.

| seed | what happens |
|---|---|
| 79 | 32 s after a quorum of clears was posted, with faults in between, a connected node has not lifted. It says `stale`, as others do |
| 74 | A node is `stale` after 20 s of being connected |
| 100 | A node that has been connected for minutes turns `stale`. It looks like [V3](bug-v2-healthy-nodes-turn-stale.md) |

**Cause.** Not traced, and no fix was tried. Trace them on that commit: any change of `core` gives these seeds another course.

**Test.** `FailingSeedsTest`, marked as expected to fail, until directed tests take its place.
