# Evidence packed in memory

*Status: deleted design. Subject: evidence.*

## The problem

[Evidence on the disk](cold-evidence.md) bounded a node's memory, at the price of 36% of its CPU, 11 MB/s of writes and
20 classes. It won then because nothing bounded what a flood could make a node hold. With a [quota](#the-quota) for
that, evidence can stay in memory. It must be exact, in confidence and to the millisecond, and take verdicts in any order.

## Layouts

- **Objects:** a sorted `long[]` for each prefix. Measured before: 2,273 MiB. Its plain form (`f11f6ba`) is now the oracle of a property test.
- **Sorted:** a sorted array of 5-byte verdicts for each prefix, in a hash map, so that its bound is always exact (`0ef9cfa`).
  It has no watches and no guests, so its costs are a floor.
- **Shards:** a hash table and a log in one bit stream of about 100 kB, which is only appended to. Now and then it is written
  anew: sorted, with the gaps between reporters in place of their numbers, without what has expired and without needless
  repeats. A prefix with one verdict has it in its row. **Chosen.**

Microbenchmark, `scripts/evidence-cost DIR 3000 1.0 LOAD` at `0ef9cfa` (sorted) and `247bc26` (shards), side by side, once each.
The machine was a busy 32-core Xeon VM on which a cache miss took 190 ns, so the cores are good for proportions only. Every verdict is
told until its prefix has 41%, which is three times what a node hears once cold verdicts stay in their cell. There are 1,000 tallies a second.

| minute 11 | cores: adding | sweeping | tallies | collector's pauses | store, MiB | process, MiB |
|---|---|---|---|---|---|---|
| `plain`, sorted | 0.20 | 0.03 | 0.06 | 0.05 | 1,073 | 3,807 |
| `plain`, **shards** | 0.14 | 0.12 | 0.08 | 0.01 | 721 | 918 |
| `flood`, sorted, stopped at minute 8 | 0.38 | 0.08 | 0.06 | 0.58 | 3,470 | 8,405 |
| `flood`, **shards** | 0.27 | 0.26 | 0.08 | 0.01 | 1,325 | 1,554 |

The two cost the same CPU on plain traffic. Shards won on memory and garbage: the sorted arrays are outgrown just after they have
been promoted. Nothing asked for a marking in this benchmark, so the sorted layout's process is larger than a node's would be.

At the end of `plain` the shards held 158 million verdicts on 3.3 million prefixes in 806 MiB: **5.4 bytes each with all tables**. `flood` adds
40 million one-off IPv6 /64s, at **16 bytes each**. An IPv4 one takes 13. A sweep then took 20 ms of a tick, so `e454728` caps it at four shards.

**What is missed.** The aim for a one-off prefix was 10 bytes. That takes a hash in place of its name, and then two prefixes can share a
verdict, so we kept the name. The aim for a replay was millions of verdicts a second. `replay` made one million, with two
further lookups for each, since shards that grow from nothing are rewritten about six times over.

### Wrong guesses

- That a verdict would cost 10 ns to sweep. It took 45, and takes 30 now. Codes of varying length make each step wait for the one before.
- That loading a whole shard before reading it would help, as it does for a page's buckets. It changed nothing, and was taken out.
- That pages could be small arrays of their own. They were promoted among garbage, and mixed collections copied them again and again.
  They are now cut from slabs that fill a region each. See [pauses](pauses.md#with-evidence-in-memory).

The property test found that `peak` could count half of what enters and leaves a window in one millisecond. The old tally had the same fault.
It only cost reviews.

## In a node

`bench rig --nodes 3000 --warmup 30 --seconds 270` at `dc9fc4e`, where every cold verdict was still told, on that machine at a load of up to 65. The run was not
judged. Of the samples of the core's thread in Java code:

| adding, with the rewrites that it causes | prefetching | all rewrites of shards | credibility |
|---|---|---|---|
| 24% | 14% | 15% | 15% |

Adding and prefetching are mostly waiting for memory, so only hearing less makes them much cheaper. Credibility's share is spread thin: its largest
part is 3.4%. It keeps its short-lived copies of a prefix's verdicts, since hundreds of confirmations share each, and making them is 1.4%.

## The quota

The allowance lets a seat of 3,000 tell 1,400 items a second. Ten percent of the seats could thus make every node hold 280 million prefixes.

| option | why not |
|---|---|
| Only a seat's newest so many verdicts count | A liar could take a verdict back by flooding, after some nodes had counted it and before others did. Readers would need every page of the last 11 minutes to agree |
| Each node drops what it cannot hold | Nodes would disagree on what has crossed |
| A lower allowance | It also limits what is logged and never told, and a deep enough bucket would let liars save up signatures to be checked |
| **A second token bucket in each header** | Chosen. Two headers in a row are enough to check it, and a page counts whole or not at all. It costs 1 to 3 bytes a page |

A seat gets its share of a million units a second, and can save up 150 s. An IPv6 verdict is two units, so a unit is at most 13 bytes.
The size is a compromise. At 3,000 seats it is 333 a second. The benchmark's busiest seats post 700, so they can tell all of it for over a minute,
and four tenths for good (`QuotaTest`). A sensor that needs more gets 429s, while a quarter of the bucket stays for what it has held back.

**It bounds memory, but not to 1 GiB.** By arithmetic a seat can make others hold 270,000 units, or 3.6 MB. With 10% liars that is 1.1 GB, with
19% 2 GB, and their guests can add half as much again. That holds at any size from 100 seats up. So the heap may grow to 4 GiB.

**The target of 1 GiB under `--flood 1000 --keep-warm` is missed.** At `29e50dc` with cold verdicts left in their cell, the node had 1,411 MiB after
620 s, with a flight recording on. Its evidence ended at 966 MiB, of which the flood's quota is about 600 by arithmetic. The machine was overloaded,
and the run was not judged. `3d26b9c3` should save about 50 MiB. Meeting the target needs a smaller quota, and so 429s for the busiest honest seats.

A bucket also makes a cut through a cell dearer for a busy seat, which must then tell what it held back at 333 a second once its savings are gone.
That was not measured.
