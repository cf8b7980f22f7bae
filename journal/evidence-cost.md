# What the evidence costs, and what a start waits for

*Status: stands. Subject: evidence.*

## The problem

[Sorted runs](sorted-runs.md) took 650 ns a verdict, which is 290 mcore among 3,000 seats, where the aim is 90. The rig's p99 rose every 30 s. A restarted node took 40 to 50 s to be `fresh`.

## The limit

On this EPYC, in C, a load from 256 MB takes 200 ns if the next one depends on it, and 11 to 17 ns if it does not.

| for each verdict | lines that miss | ns |
|---|--:|--:|
| Filing: the index, the record and the tail. Hot keys hit | 1.7 | 37, measured in C |
| Tallies: about 3 verdicts read, each of which needs its page's row | 3 | 45 |
| Finding their keys in the runs | 0.05, dependent | 10 |
| Dropping repeats | 1 | 15 |
| A round copies 930 MB, at 8 GB/s | | 9 |
| **All** | | **about 115, or 52 mcore** |

Only the first row was measured as a whole. Decoding adds 18 ns.

## The spikes

A round began on the clock, and each of the core's steps then gave it a full budget. So a second or more of merging, and a walk over 2.5 million records, ran back to back on the core's thread. This is from the code and the profiles, and no trace of one late block shows it.

`Passes` now gives that work a token bucket, of about a twentieth of a core. Filing pays for most of a round, over about 8 s. No run had cores quiet enough to show that the spikes are gone.

## What was changed

| change | its own gain |
|---|---|
| After a change of weights, only the records whose confidences could make a quorum are tallied at once. Watches follow in a paced pass, which rests after a long one | Passes took 15,900 samples of 43,500, and now 3,700. That includes the next row, and the round's share |
| A record keeps the sum of its confidences. Under the bar, no page is read, whatever the weights | A start tallies in 3.5 s, not 7.6 |
| Loads ahead are in loops that do nothing else, over 256 verdicts of several pages | Filing without seals: 150 ns to about 100, in a run of 90 s |
| The pages' rows are one ring, not 2,000 arrays | Reading rows: 7,000 samples to 3,700 |
| A new key is not searched for in the runs, while every key there has a record | 25 ns a verdict in the first minutes |
| Files have differences of pages, and keys without their empty half | 1,578 MB to 984 |

`EvidenceBenchmark`, minutes 12 to 14, in ns of thread time a verdict. The two sides of a row ran at the same time, at a load of 35 to 85. Filing includes most of the seals.

| gap between pages | before: filing, steps, quorums | all | after | all |
|---|---|--:|---|--:|
| 660 ms | 214, 361, 60 | 635 | 216, 179, 43 | **438** |
| 660 ms | 219, 364, 62 | 645 | 221, 186, 44 | **451** |
| 260 ms | 262, 350, 64 | 676 | 238, 178, 45 | **460** |

One run by itself, at a load of about 30, took 378. In the rig's second minute, on crowded cores, filing and seals took 110 to 120 mcore, and tallies about 60. In its eleventh, at a load of 75, they took 123 and 140, with the reads for endorsements and credibility.

**The aim is missed:** this is about 200 mcore, and four times the limit. Single steps still take 10 to 70 ms of CPU. Those that were traced are the first touch of fresh memory, the list of a round's pages, and dropping the repeats of the very hottest keys.

### Lost: scanning a tail

`c045dd66` took the links out of the tails, so that filing only stored, and a tally scanned its shard's tail for the record. The scans took 9,500 samples, where the links had taken 2,100, and the total did not move. `382f198d` put the links back.
A tail of 13 kB lies in 26 blocks, and a scan has about one of them under way at a time.

### Lost: small slabs

`06700a3b` grew the runs by 2 MiB at a time, so that no step would touch 16 MiB of fresh memory. The longest steps stayed at 30 to 78 ms, and copying from the runs took twice as long, for the misses on 500 slabs' headers. The table's runs have it, and it was then taken out.

### Wrong guesses

- **That a store which misses is free.** In C it takes 3 to 8 ns. With 200 instructions between two of them, each cost nearly its whole latency: 50 ns a verdict.
- **That the loops which loaded ahead overlapped their misses.** At 20 instructions a load, they took three times as long as the same in C.
- **That one pass over all files would halve a load.** It takes 5 to 6 s as before. Two of them go to touching fresh memory, and one to repeats.

### Left to try

- Records in the index itself, which saves one miss of three: about 12 mcore. Queues and timers would have to name keys.
- A verdict that names its reporter, so that a tally needs no row: 15 mcore, for a fifth byte or a table of ranges.
- Count for each key only in a small table, and sort everything else. Then a tally must search its tail, which lost above.

## A start

`bench rig --nodes 3000 --traffic steady --restart-at S`, with the restarted node profiled in slices of 4 s. The machine's load was 25 to 170 on 32 cores, so wall times say little, and each row ran once.

| phase | CPU | what limits it |
|---|---|---|
| The JVM, the history and the load | 5 s after 5 minutes of evidence | Nothing listens yet |
| Until `fresh` | 12 to 45 s, with the core's thread full | Cold code hears the live pages late, and the claims of the outage are fetched. The evidence and the replay are a fifth to a third of that thread |
| The replay | 4 to 5 s, on the core's thread | One step in each tick while frames wait |
| The refill | 140 µs a page, for 100,000 pages and more | What the thread has left. Repair and indexing of the node's kept logs take over a third of it |

| change | its own gain |
|---|---|
| The replay asks once for a stretch whether pages are needed, and takes records in batches | From about 2 µs a record that is passed over to 0.8 |
| The refill keeps eight questions open until the node is 1.5 s late. It had kept one whenever the node was behind at all | From an estimated 400 pages a second to 1,500 to 2,000 under load, and 6,000 without |
| It chooses questions four at a time | Choosing had taken 2 ms for each answer of 110 pages. Not measured after |

| restart after | commit | load | to `fresh` | to whole |
|---|---|--:|--:|--:|
| 170 s | before this work | about 25 | 22 s | 74 s |
| 210 s | `1d1296c2` | about 30 | 23 s | 91 s |
| 150 s | with run keys, and the quicker refill | up to 90 | 34 s | 99 s |
| 670 s | `d09c4e8d` | 75, later 170 | **59 s,** and then `stale` off and on | not within 4 minutes, when the run was stopped unjudged |

**The 20 s are missed, and no gain in wall time is shown.** Each later run had a busier machine, and none had idle cores.

In the last run the node listened after 13 s, of which the load took 8. In the next 40 s its core's thread got 28 s of CPU:

| | s |
|---|--:|
| Live frames and the rest | 13.7 |
| The start's pass over the records, and the alerts | 5.2 |
| The replay | 3.3 |
| Certificates and claims | 3.0 |
| The rig's reads of the status, and other calls | 2.0 |
| The review of the kept logs | 0.8 |

Beside that the collector ran for 8 s, most of it while the spool was read, and the reading thread for 5. The replay makes an array of each of 3 million records, and up to 48 MB of them wait, so they probably outlive young collections.

### Left to try

- Index the spool's old segments without reading their contents into the heap, and hear only the ends of each log's stretches. That would remove most of the replay and of that collecting.
- Hold the replay and the start's pass back until the node is current. They are 30% of the thread while it is not. After a restart of all they are what makes it fresh, so this needs care.
- Let repair wait for the refill, which brings the same pages.
- Larger answers to a refill. One has 110 pages.
