# The slow refill, and a design against it

*Status: stands. Subject: gossip.*

After a restart of all, [1,000 nodes](full-size.md#the-refill-is-the-limit) need an estimated five to ten minutes to be fresh, where item 38 promises 20 s. Part 1 of the design has since [been built](#what-was-built).

## Why nobody is fresh until the evidence is back

A watermark says that every block in a seat's reach is certified. One new verdict can complete a quorum with others that are nine minutes old, and certificates hold nothing of a prefix that is short of a quorum.
So a seat without its evidence cannot know that no block is owed. One node can be fresh on the others' watermarks; when over N − W lack theirs, nobody can.

That is no mere caution. In the run, stale nodes were still showing blocks for the first time 80 s after the load had ended. **To call them fresh sooner would be a wrong answer.** The evidence must come back faster.

## What limits it

From the metrics of 920 nodes, at the median, and from the logs' samples. A question brings up to 128 KiB, which is about 14,000 verdicts.

| after the restart of all | verdicts taken a second, live ones too | questions a second | samples that were [behind](late-node.md) | cores |
|---|--:|--:|--:|--:|
| under load, and the driver's backlog | 367,000 | 3.6 | 85% | 1.12 |
| after the load | 304,000 | 21 | 19% | 1.07 |

- **Under load the refill yields.** A node that is behind keeps one question open, and asks only once a round.
- **After it, the rate is that of the questions:** 21 × 14,000. At most 8 are open, so each place was used once in 0.38 s, on round trips of 20 to 40 ms.
  How that time splits between idle places, the holder's queue and the asker's was not recorded. So it is not shown that more questions would help.
- **The next limit is near.** A verdict cost 3.5 µs in all, of which filing is 0.32. The rest treats an old page as news, or is the node's usual upkeep: a signature check, an offer to each partner, and a holder's read.
  A node sent 1.35 MB/s of offers for 2.26 MB/s of refills. At that cost two whole cores would still need 160 s.
- The horizon follows the mesh's progress, which stands while nobody is fresh. So nothing expires meanwhile, and the load adds to what must be held.

## The design

**1. Keep the evidence on the node's own disk.** Nearly every start has its disk, and the node has checked all of it once.

- Append each page that is filed to a file for its minute: the signed head and the packed verdicts, under a MAC whose key is derived from the node's. Delete files behind the horizon. Never sync, since what is lost is refilled.
- At a start, read them on another thread straight into `EvidenceStore` and `HeardLogs`, with no signature check, no offer and no cache. Stop at a bad record. Tally once at the end.
- The refill then finds only the outage's gaps. **The rules for whole and fresh do not change,** so an old or empty disk costs only time. The heads are kept so that a fork is still proved. Weights are applied at the tally, so they need no saving.

| by arithmetic | 1,000 seats | 3,000 |
|---|--:|--:|
| verdicts in a life | 90 million | 270 million |
| written, at the wire's 9 bytes each | 1.4 MB/s | 4.1 MB/s |
| read at a start | 0.8 GB | 2.4 GB |
| filing them on one thread, at 0.32 µs | 29 s | 86 s |

That alone misses 20 s. Filing waits for memory, so sort each closed minute by the prefix's hash: ranges of prefixes then load apart, on all cores and in cache.
If that is not enough, save the store's slabs themselves once a minute and replay only the rest. That is bound by the disk, but writes the whole store each minute, and needs a consistent copy without a pause.

**2. Fetch the past in bulk,** for a wiped node and a long outage. Ask for a run of one log's pages below a head that is checked already, and prove the run by its hash chain.
Offer none of it, and never serve such a page as checked. Decode on another thread. That removes at most the 0.25 core of signatures and the 0.09 of offers, so expect minutes still.
This matters less: others keep the node fresh.

**3. For a slow node,** read the newest heartbeats first. Sensor-235's mesh watermark aged from 4.9 to 13.5 s in 25 s, so it read two thirds of what came, in order.
To be fresh it needs only W heartbeats and what they name. [Skipping ahead](starting-under-load.md) does that, but only once the node is out of touch. It must then give up its own watermark, so this helps only while W others keep up.

| rejected, by reading | why |
|---|---|
| A watermark for only the verdicts since the start | A fresh node would lack a block that crossed over 10 s ago |
| Each seat refills a share of the prefixes | Each prefix needs W seats, so it saves 40% at most. Fewer would rest on a sample's odds |
| Peers' tallies, or only the prefixes that they call close | That is hearsay, and after a restart of all no peer has any |
| Certifying the tallies that are short of a quorum | Millions of prefixes, and each seat counts once, so each needs its accusers and their times |

## The tests

In `BusyNodesTest` seven whole cores can check only so many signatures a second, as a multiple of what the live load takes. One seed.

| case | speed | result |
|---|--:|---|
| restart of all after 5 s of load | 2.4 | fresh in 5 s |
| after 60 s, **the known bug** | 2.4 | 33 s |
| after 60 s | 100 | 3 s |
| one slow node | 1.5 | stays fresh |
| one slow node, **the known bug** | 0.67 | stale after 17 s |

The model has two limits.

- Among seven, each node witnesses every log, and pages come from their authors. A scratch build that skips ahead whenever it is behind was stale after the same 17 s. A cure for the relay alone needs a larger mesh to show it.
- One answer of 128 KiB is up to 7 s of work here, and 50 ms at size. So a single restarted node turned stale again, as the real ones did, but for a reason that they do not have. That case was left out.

## What was built

Part 1, but with whole, signed pages: a node that keeps only packed verdicts would again tally what it cannot serve, and its watermark could stand still.

| choice | why |
|---|---|
| A store apart from the vault | Repair and receipts take a page in the vault for proved |
| A file for each minute of arrival, never synced | One file is written at a time, and liars' old stamps make no more |
| A keyed tag over the signed head and its author's key, and the signature if that fails | A rival roster can give a row another key. A node's new key still uses the old files |
| The oldest first | The evidence frees its chunks from their start, and the refill comes the other way |
| The refill waits only while records are at hand | A slow or hung disk then needs no timer |
| No more than it leaves free, 16 GiB or 128 files | The horizon can stand still for days |

`BusyNodesTest` now charges an eighth of a signature for a replayed page, which is 0.4 µs a verdict against the 3.5 of a refill. After 60 s of load it passes, and after ten minutes it does not.

Ten nodes with 34 million verdicts each took 13 s of CPU apiece on the core's and the worker's threads, of which filing was 70%. The same filing alone takes 4.5 s, and no setting of the compiler or the heap changed that by over a tenth.
By those 0.35 µs or so, 1,000 seats take 30 s and 3,000 take 90 s. Neither size has been run again.

A wrong guess: that a start with all its old pages could only be quicker. After a short outage its logs seemed whole to within 10 s, so a slow node no longer skipped ahead, and pulled up to three times as much.

## The replay's profile

Ten nodes replay 34 million verdicts each, on 2 million prefixes that all become watches. Eight cores give each node 16 s of CPU in the 20 s. All figures are from a VM whose other 24 cores were full, where the same work varies by a quarter.

**The roofline.** A small C program took 8, 16 and 18 ns for overlapped misses in arrays the size of the index, the records and the chunks. That is 1.4 s for the case. A first touch of memory took 2.6 s a GB, which is 1.4 s more.

| part | before, s | after, s | change |
|---|--:|--:|---|
| Filing, alone in a process | 5.2 | 4.4 | The loops that load ahead store no references |
| Tallies, alone in a process | 1.3 | 1.0 | A watch whose live verdicts are all that it has needs no second tally. Queued records are loaded ahead, which gained little |
| The set of watches, with its share of the collector | about 3.5 | about 1 | Packed arrays that grow by parts, and no object for a watch |
| A whole node, from its first answer | about 19 | 13.5 to 16 | |

What is left is filing with its first touches at twice the roofline, 2.5 s of the compilers, and much that is small.

| tried | result |
|---|---|
| No loading ahead of a chunk's end | 5.4 s against 5.9, but this case's chunks are in order, which real ones are not. Left out |
| Batches of 256, not 64; the default limits of inlining; one lookup of a record's slab for all its fields | No gain |
| Two slots of the index compared without a branch | 5.9 s against 5.3 |
| The compiler's default limits of traps | 3.7 s against 4.3. Left out: a node's flags avoid them for the sake of overloads |

Not tried: filing ranges of prefixes on several threads. It would help a node that has cores to spare, and these have none.

## A second profile

Six nodes replayed 20 million verdicts each, on five cores that other work shared. A sampling profiler followed one from its first answer until it was fresh, for 12 s of CPU.

| part | share |
|---|--:|
| Filing, half of it the loads ahead | 26% |
| The compilers, two thirds of it the quick one | 18% |
| Announcing 2 million watches; a third of that is the set's first miss | 15% |
| Their tallies | 8% |
| Reading and checking the spool | 6% |
| The collector | 3% |

No method of ours takes over 4% by itself, so no small change gives a margin, and none was made. To announce the watches after turning fresh would save a sixth, but a fresh node's lists and events would then lack them.
The case itself took 32 s on five cores just after `98c5af27`. That is at most 16 s of CPU a node, or still 20 s on eight. What is left to try is [saving the store's slabs](#the-design), and the set of watches with them.
