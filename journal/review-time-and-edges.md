# Review: the time, the API and links, sensors, enforcers and the package

By someone who wrote none of these fixes.

## Changed tests

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `ProbesTest`: peers now report a mesh time | Yes: it demanded that clocks alone move a running node, which is S3 | Yes. The assertions are the same, and clocks alone have the opposite test |
| `FreshnessCheck` excuses `stale` for 3 s after a clock is set ahead | Yes, given D14: a suspension shows nothing else | Looser by those 3 s, at that node alone. Blocks and acknowledgements are still owed |
| `TimeServiceTest` on slow links takes a 200 for a retry | Yes: four round trips of 1.2 s or more do not fit in 5 s | The block is still owed in 10 s, and the retry must be acknowledged |
| `SmallDisk`, `RequestTarget`, `SmallMesh`, `MemoryMesh`, `PageTarget`, the device of `EnforcerTest` | Set-up only | No assertion changed |

The outside script for S1 names protocol 13, so it gets no link and passes on any later code. The figures below are with 14.

## Attacks

| attack | on | result |
|---|---|---|
| Few wrong clocks, with and without liars, as all start | simulator | [E1](bug-e1-few-clocks-at-a-start.md), fixed |
| Most machines frozen | simulator | [E2](bug-e2-most-machines-frozen.md), fixed |
| A verdict before the time is known | simulator | [E3](bug-e3-local-block-by-a-wrong-clock.md), fixed |
| All clocks jump back and forth by 5 s, every 0.3 to 4 s; liars who change their time in each answer at a start | simulator | Held |
| Six seats restart on wrong clocks in a cut that three liars bridge | simulator | After the cut all have their time and blocks back, but two cannot write: [S3b](bug-s3b-stamps-in-the-future.md), with no lost disk |
| Ten of 16 restart on wrong clocks, and three of the other six lie | simulator | The mesh goes ahead and its blocks end, as when all start |
| Three guests send key updates; records of padding; records of one byte | 3 real nodes | Acknowledged in 0.1, 0.1 and at most 0.5 s. The last two are charged to no ration, and take 0.9 of the victim's core. With 24 guests and records of one byte: all of it, and 0.3 s. [Fixed](bug-tiny-tls-records.md) |
| Commas in a cell; a volume that cannot be opened; a hung enforcer | tests | [E4](bug-e4-commas-shift-the-cells.md), [E5](bug-e5-a-volume-that-cannot-be-opened.md), [E6](bug-e6-a-hung-enforcer.md), fixed |
| The package under its units and sandbox, with systemd 252 in a container; an upgrade from the last release | 4 real nodes | Held: logs, blocks, the allowlist, nftables and the sensor's unsent verdict all came through, and the config was closed |
| Back to the old package, and forth | the same | [E7](bug-e7-going-back-a-version.md), fixed |
| The shipped alerts in Prometheus 2.42 | the same | Every metric that they name has a series. None fired at rest. With two nodes stopped `NodeDown` and `NodeStale` fired, and then ended |
| A sensor that gets 429 for a minute, and is killed meanwhile | the same, behind a proxy | It kept to `Retry-After`, and each verdict was logged once |
