# Evidence in sorted runs

*Status: stands. Subject: evidence.*

## The problem

**evidence-fills.** The budget charged an honest verdict 36 bytes. But a liar's third vote turned two of them into a watch of 208, so liars within their quota could make a node drop verdicts.
Charging that in the old layout took 643 MiB among 40 seats, where a machine of 1 GiB has 512, and over 17 GiB among 3,000.

The same layout, a chain of chunks for each prefix, took 1.9 GB and 300 ns a verdict among 3,000 seats with no flood at all.

## The layout

Keys are ordered by a salted hash that can be undone, so it stands for half of the address. Each of 4,096 shards has one sorted run, and a tail of what has come since. A verdict is 4 bytes: the number of its page, and its confidence. A key is 20.
Every 30 s a round sorts each tail and merges it into its run, less what has expired and the repeats. Only a key that is in a tail, or has enough verdicts to be news, has a record with an alert.

| option | outcome |
|---|---|
| A run for each 30 s, never merged | Not built. By arithmetic its keys take 260 MB, not 50, since each is in most of the 24 runs. A tally reads 24 places. A flood's one-off prefixes need a table of their own, or 24 searches each |
| A counter for each range of hashes, in place of records | Not built. It saves a cache miss a verdict, but watches and alerts still need a row for each key |
| **One run a shard, merged in place** | Built |

## A start

Each round writes what it has added to a file: its pages' numbers, stamps and confirmations, and then each shard's new verdicts. A start merges one record of all files at a time, before it listens.

| question | answer, and what was not built |
|---|---|
| Who says which pages are heard? | The spool, as before. Files could list the ends of each stretch, but a page that only the spool had lost would then never be fetched again. So the replay still sees each record, reads its number and stamp, and hears only the ends of a stretch that the files cover |
| Deltas, or a copy of the whole? | Deltas, 2.2 MB/s. A copy of each shard every few minutes writes twice as much, and leaves those minutes to replay |
| In the background? | No. Loaded pages would need numbers below those of live ones, and rounds would have to wait. The same work would compete with live pages |
| A checksum? | A keyed hash, as in the spool, so that whoever can write to the data folder cannot add verdicts. It takes 0.9 s among 3,000 |

## Measured

`EvidenceBenchmark`: 3,000 seats, Zipf 1.0, minutes 12 to 14 with the burst, thread time in ns a verdict. The machine's load was 45 to 90 on 32 cores. Each row ran once, but for the chains, whose three runs ran beside others of these.

| layout | filing | steps | quorums | all | taken, MB | heap, MB |
|---|--:|--:|--:|--:|--:|--:|
| Chains (`1363d5d9`) | 215 to 245 | 160 to 181 | 24 to 27 | **399 to 453** | 1,946 | 2,447 to 2,605 |
| Runs as first built (`5597033c`) | 413 | 384 | 58 | 855 | 1,138 | 6,477 |
| Rare prefixes keep their records, and tails their arrays (`6d0599ff`) | 242 | 340 | 56 | 638 | 1,203 | 3,653 |
| Runs and tails in slabs, and a record's tail is linked | 202 | 314 | 55 | 571 | 1,202 | 1,733 |
| Tails loaded ahead, and flat counts of minutes (`7cbebf8d`) | 203 | 348 | 59 | 610 | 1,202 | 1,778 |
| With files, and repeats sorted less often (`4730f770`) | 231 | 371 | 66 | **668** | 1,215 | about 2,070 |

The last row's heap is less the files, which the benchmark keeps in it. They were 1,578 MB. A start took 6.7 s to load them on one thread, and 8.4 s to tally all, with warm code.

**The aim of 90 mcore is missed, and the store takes half as much CPU again as the chains did.** A verdict that is read now costs a lookup of its page, and a tally begins with a search. Six are read for each that is filed.

| `bench rig --traffic steady --restart-at`, one run each, on crowded cores | result |
|---|---|
| 300 seats, restart after 125 s, at `4730f770` | Fresh in 7.0 s, whole in 7.7 s |
| 1,000 seats, restart after 750 s, at `5deba7f3` | No block was missing, late or false, and the node took at most 1,645 MiB. It listened about 15 s after its start, and was **fresh in 31 s and whole in 58 s.** The rig ran late. What took the time after the load was not traced |
| 3,000 seats, restart after 720 s, at `7cbebf8d` | The node was short of CPU and often `stale`. It had 2.65 GiB after 9 minutes, and its evidence took 233 mcore in minute 12. It listened 28 s after its start, of which 16 were the load, and **was not whole 2 minutes later** |

That last run showed the third and fourth wrong guesses below, and that a quarter of the heap was free. All three were mended, and it was not run again. So **2 GiB among 3,000 is not shown, and the 20 s are missed even among 1,000,** at least on crowded cores. Each second of loading is also a second of pages to fetch.

## Wrong guesses

- **That fewer bytes would be less time.** The prototype filed in 43 ns, with one table and no records, and its tallies read no page's stamp.
- **That small arrays which are used again cost the collector nothing.** They were promoted among garbage, into regions that were never empty enough to compact.
- **That pages mostly come in order.** After a refill, each search for repeats paid for a sort, which was 9.5 s of that load.
- **The same, for the spool.** A refill spools backwards, so no stretch formed and the replay filed those pages again.
- **That 25 bits would number any life's pages.** With a long life liars could use them up. Such a roster is now refused: [the longest life](../docs/sizing.md#floods) is 30 minutes among 3,000. The three spare bits of a key could hold the number's high part, and give eight times that.
- **That a share was exact.** At a quota of 60 it came out one short, and a seat that used all its quota would have been taken for a flooder.

## Left to try

Some of this has [since been done](evidence-cost.md).

- Sum a key's confidences before any page is looked up. That bound would spare about half of the tallies at a start, and many of those for watches.
- Load the next reviews' keys ahead, as the chains did.
- Records of 32 bytes, which would save 90 MB.
- Time a flood. The budget's bytes are tested among 16 seats, but no flood has run in this layout at size.
- `core.evidence` grew from 2,811 lines to 3,865. The files could move out of `EvidenceStore`, with its passes.

## What is left of the bug

This has since been [fixed by refusing posts](refusing-before-dropping.md).

Honest seats can together send more than any stated memory holds. A node cannot know which verdict a later quorum will need: the same pages so far can go on to a block of any prefix in them. So it must keep all, refuse posts, or drop some and say so.
A quota that fits every seat at once would be about a third of today's, and the busiest honest sensors would get 429s in a mesh with room to spare. So it drops and says `partial`, which is now in [the limits](../docs/limits.md#of-pooling).
