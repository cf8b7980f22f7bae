# Review: the time, the API and links, sensors, enforcers and the package

*Status: deleted design. Subject: testing.*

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
| Few wrong clocks, with and without liars, as all start | simulator | [E1](bugs/e1-few-clocks-at-a-start.md), fixed |
| Most machines frozen | simulator | [E2](bugs/e2-most-machines-frozen.md), fixed |
| A verdict before the time is known | simulator | [E3](bugs/e3-local-block-by-a-wrong-clock.md), fixed |
| All clocks jump back and forth by 5 s, every 0.3 to 4 s; liars who change their time in each answer at a start | simulator | Held |
| Six seats restart on wrong clocks in a cut that three liars bridge | simulator | After the cut all have their time and blocks back, but two cannot write: [S3b](bugs/s3b-stamps-in-the-future.md), with no lost disk |
| Ten of 16 restart on wrong clocks, and three of the other six lie | simulator | The mesh goes ahead and its blocks end, as when all start |
| Three guests send key updates; records of padding; records of one byte | 3 real nodes | Acknowledged in 0.1, 0.1 and at most 0.5 s. The last two are charged to no ration, and take 0.9 of the victim's core. With 24 guests and records of one byte: all of it, and 0.3 s. [Fixed](bugs/tiny-tls-records.md) |
| Commas in a cell; a volume that cannot be opened; a hung enforcer | tests | [E4](bugs/e4-commas-shift-the-cells.md), [E5](bugs/e5-a-volume-that-cannot-be-opened.md), [E6](bugs/e6-a-hung-enforcer.md), fixed |
| The package under its units and sandbox, with systemd 252 in a container; an upgrade from the last release | 4 real nodes | Held: logs, blocks, the allowlist, nftables and the sensor's unsent verdict all came through, and the config was closed |
| Back to the old package, and forth | the same | [E7](bugs/e7-going-back-a-version.md), fixed |
| The shipped alerts in Prometheus 2.42 | the same | Every metric that they name has a series. None fired at rest. With two nodes stopped `NodeDown` and `NodeStale` fired, and then ended |
| A sensor that gets 429 for a minute, and is killed meanwhile | the same, behind a proxy | It kept to `Retry-After`, and each verdict was logged once |

## A second review: the later fixes, and their rests

By someone else who wrote none of them. Nobody has yet tried to break the fixes that this review made.

| fix | attempt | result |
|---|---|---|
| O2 | A wiped node with a bare majority in reach; a lost page with no entries, which liars can withhold | It stayed `stale`: [E8](bugs/e8-stale-with-all-its-verdicts.md), fixed. Pages with entries have honest holders, and the wait ends after a life |
| | A disk that lacks only its last page | `fresh` without the local block. [Fixed](bugs/o2-local-blocks-after-a-restart.md) |
| O6b | An old data folder, copied back with a new date | Its ledger won. [Fixed](bugs/o6-allow-after-a-lost-disk.md) |
| O5 | A dormant table, and a replaced rule | [Fixed](bugs/o5-a-saved-ruleset-loaded-again.md) |
| F5 | Two rotations, or copying and emptying, after a bookmark at a header | [Fixed](bugs/f5-a-bookmark-at-a-header.md) |
| O11 | One state for dated files | [E10](bugs/e10-dated-files-read-twice.md), fixed |
| C6 | A keeper whose list cannot be written | [E9](bugs/e9-a-receipt-before-its-list.md), fixed |
| S7 | Every read of a real node's store hangs for 25 s | Held. It was unready and said why, blocked in 0.2 s, gave whole logs from its peers, and went on by itself. With a read hung it stopped in 0.4 s |
| | A rename that hangs | [Fixed](bugs/s7-hung-disk.md). So is a read that hangs on full cores, S7-busy |
| Tiny records | Five real nodes that post as fast as they may, in batches of 1 to 5,000, and then a wipe | Held. All 396 posts got 200, no message was ignored, and no link was closed |
| V9 | Four stops of a real node under a flood of connections | No stack trace |
| Papers | All saved in one value again | `ManyPapersTest.noSavedValueGrows...` fails, as it should |
| F3, F4 | Only read | Nothing beyond what their pages list |
| E1-most | Its proof | Sound while the other seats stay down for a minute. Its test's case was not covered, and [has been fixed since](bugs/e1-few-clocks-at-a-start.md) |

| changed test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `EnforcerTest` and `ManyPapersTest`, their set-up | No | No assertion changed. `alsoIfTheDataFolderIsAnOldCopy` gave its copy an old date, which hid the bug above |
| `HeldBackPromisesTest.aWipedNodeThatLacks...` | No | Stricter. It looks only after 15 s, so the new tests look at the first `fresh` answer |
| `TimeServiceTest.aSeatWhoseStamps...`: 75 s for a year | Yes: with a year it demanded the bug S3b | Yes, for the seat that still waits. The year has the opposite test, with more assertions |
| `StaleConfirmationTest.aVerdictThatSharedADraft...`: up to 15 more runs | Yes: it failed if no run happened to reach its case | Yes. Every run is checked in full, and none is repeated because it failed |
