# The third black-box check of the third core

*Status: a check. Subject: the whole design.*

## The problem

[The second check](third-core-second-check.md) never got through the suite, because its runs overfilled their cores. I wrote none of the core and fixed none of it.
I had 24 cores for half an hour. Each run had its own: 6 for 20 nodes, 8 for 25, 5 for 16, and 4 for 11 or 7. The clients share them with the nodes.

## What it found

**All 29 runs were made on `e122a855`, and 26 passed.** None had a lost or altered entry, a false or late block or lift, or a 429.
They read back 1.8 million acknowledged entries, and judged 58,781 due blocks and 15,058 due lifts, counted at each node.

| | what | state |
|---|---|---|
| V3 | `top-up-restarts`: 8 posts got a 503, and all 20 nodes said `stale`, for up to 6.3 s. All that was in the first 20 s of load, before any fault | **open** |
| V3 | `hostile`: connected nodes said `stale` 22 times, for up to 7 s. Sixteen were at the first load, as five nodes were killed. Its cores were 99% busy for three minutes | **open** |
| V3 | `roster`: a new seat answered 4 posts with 503, 26 s after its start. The five new seats took 3 to 5 s for a post, and the old ones about 1. It had 27 processes on 6 cores | **open** |
| V8 | `forkers`: 130 s after a fork, reads of that log's 118 acknowledged entries were 503s, at 7 of 8 honest nodes with `local=true` too | not fixed: [now a stated limit](#a-forked-log-has-no-end) |

That the first three are for lack of CPU is from their times and the load alone. I did not run them on more cores, nor the second core beside them.

## A forked log has no end

By the record and by reading, the marks had split on the fork's own page, which nobody had acknowledged. A read that cannot show the log's end drops the entries that it has proved.
I had no dump of the marks. One way past [pledges](pledged-marks.md) is that endorsing a checkpoint pledges a mark that it does not list.
But no rule for pledges ends the kind: one captured seat can have half the seats store each of two pages.

| option | |
|---|---|
| Give the proved entries, and the 503 to the next read | Rejected: a client may take a short 200 for the end of the log |
| **Owe the entries only to a read that asks for no more** | Chosen. After a 503, and only for a captured key that the reader calls forked, the checker asks for exactly the acknowledged entries |

That is a weaker promise, adopted after a run had failed, and it has had a second reader. A one-off scenario forced such a split among 7 nodes. Four reads got the 503, and then every acknowledged entry.

## The judges, read a second time

This covers the judges, and the changed or removed lines of tests, from `1a1eca8a` to `6a9a4a05`. It is by reading alone. "The table" is [section H of the list](../docs/promise-list.md) as it was at the first of those.

| change | finding |
|---|---|
| This checker: `limit` counts as a watch, and needs a verdict of the node's own; `early` is wrong by default | follows the table |
| `repmesh check` and the benchmark let a lift wait | follows the table. The benchmark is stricter, since it counts no liar as out of reach |
| The benchmark judges on many threads, and folds nodes that change in step | as strict. It also counts copies across hosts now, and questions an island |
| The simulator's shortcuts: shared lists, sums of votes, settled prefixes | as strict |
| The simulator's excuses for slow nodes, a return just before expiry, forgotten clears, and a page with few holders | stricter |
| A misled node's excuse ends once it is fresh by a sound roster | stricter |
| It also covers any prefix, while liars are a certificate of its old roster (`HoldCheck`) | **beyond the table.** It has since been taken out |
| The simulator reads a retired key's log only as far as was promised, if few hold its last page | **beyond the table,** against item 25, which now has a row |
| This checker does so for a forked key | **the same** |
| `SensorTest` lets suspicions go from a sensor to its node | **beyond the table,** against item 11, which now has a row. It still searches them for a flow's details |
| `StandInNode.posts()` leaves suspicions out | weaker: `oldRecordsArePrintedByADryRunAndNeverPosted` would not see one |
| `LateOutcomesTest.tamper` holds repair up in one of its four uses, where it did in all | weaker in set-up. The other three forge the answers themselves |
| `aWipedSeatDoesNotHelpLiarsToHideAChange` | as strict for a wipe, since the policy is now beside the key. It does not cover the loss of both folders |
| `ApiTest` drops `time` before it compares logs | as strict as before. This checker now compares the times |
| `ShortOfCpuTest` does not count the author's requests for proofs | weaker for that one seat. `RepairTest` subtracts the spot checks exactly, which is as strict |
| `LateNodeTest` counts `local` as shown; `OneMisledNodeTest` loses the test that asserted its bug; `NftablesIT` names its counter; `MeshClockTest` has two cases for one; changed signatures and units | as strict |

`available` lets a 429 pass, so backpressure could hide a slow mesh. Each report now counts them. `plant` showed 28 of the 29 rules to fail and missed nothing; no record had a place for `says_unready`.
No scenario gives a late outcome, or turns `early` on.

## Wrong guesses

- I took the first six cores for mine after one look. Other meshes took about half of them, which voided three runs. From then on I logged the CPU of every process.
- In `stalls`, all 20 nodes ended with 0 during a pause, which read as a crash and a loss of everything. The shell command that had started the suite ended just then, and stopped processes got SIGHUP. A stopped `sleep` does the same.
- The report of `roster` gives a block 16.7 s. That counts from a quorum that newer clears had outdone. The block came with the first newer one.

## The runs

The seed is 909, or 910 where the suite has a second one. Other work, at the lowest priority, took up to 4 cores at times.

| commit | run (nodes at the start) | result, or the rules broken and how often |
|---|---|---|
| `207cd9cd` | `forkers` (11) | V8; `nothing_lost` 1, `repair` 1. Its cores were shared, but 60% busy |
| | `rewritten-log` (20) | void; `available` 76, `block_arrives` 2, `returns` 2, `repair` 1 |
| | `calm` (11) | void; `available` 621, `lift_arrives` 13, `returns` 12, `ready_is_safe` 2 |
| | `slow-start` (7) | void; `available` 55, `lift_arrives` 9, `returns` 49 |
| `e122a855` | `hostile` (20) | V3; `returns` 22 |
| | `top-up-restarts` (20) | V3; `available` 6, `returns` 42, `ready_is_safe` 2 |
| | `roster` (20) | V3; `available` 4 |
| | `stalls` (20) | void by SIGHUP, and then kept |
| | `top-up`, `expiry`, `starved`, `slow`, `cuts`, `mixed`, `restarts`, `lost-accusers`, `disks` with both seeds, `partial-cuts`, `cut-in-a-lift` (20) | kept |
| | `mixed` (25); `hostile`, `roster`, `bridged` (16); `slow-start` (7) | kept |
| | `top-up`, `cuts`, `mixed` at 150 verdicts/s, `restarts`, `expiry`, `stalls`, `cut-in-a-lift`, `calm` (11) | kept |
| | `power-cuts` (7) | kept |
| | `forkers` (11) | kept. No read was a 503, so it did not need the new read |
| `4821598d` | `stolen-barely-stored`, `put-back-barely-stored`, `holders-put-back`, `missed-final-head` (11) | kept, on 3 cores each, as are the rest |
| | `stolen-after-a-cut`, `put-back`, `lost-marks`, `squatted-page`, `unstored-head`, `stolen-past`, `page-beyond-a-gap`, the forced split (7) | kept |
| | outage scripts `five_of_seven` in both ways, `i3_dead_and_wiped`, `waiting_lift`, `v18_lift_missed` | kept |

## Not run

- The suite on any commit after `e122a855`, or with another seed.
- `rewritten-log` on cores of its own. In its void run a wiped node had not said `repaired` after 90 s.
- The other directed scenarios but `forkers`, and the operator's but `power-cuts`.
- The two islands of 40 nodes, and `large`.
- The outage scripts `ca4_rest`, `overload`, `slow_disk` and `soak`.
