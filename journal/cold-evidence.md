# Where cold evidence lives

*Status: deleted design. Subject: evidence.*

This is the first design. [Packed evidence](packed-evidence.md) has replaced it, and `scripts/pool-cost` is gone.

## The problem

At 3,000 nodes a pool holds about 150 million live verdicts, and has about 200 MiB and 0.12 core of the
node's budget. The first layout, one sorted array of 8-byte marks per prefix, needed 1.9 GB. Liars can add
300,000 one-off prefixes a second within their allowance.

## Options

- **Dossiers:** the first layout. Small meshes still use it.
- **Packed:** everything in memory at 3 bytes a verdict, with 4-bit confidence and 8 s epochs. It was
  built only as far as filing and forgetting, with no tally, so its CPU figure is a floor. It is in commit
  6c3d05c.
- **Disk:** every mark goes to one of 16,384 buckets in scratch files. Memory holds an upper bound per
  prefix in a table of fixed size, and a cache of the dossiers near the threshold. Chosen.

Microbenchmark: one pool with its real scratch files, fed by the traffic generator in simulated time,
on a shared 8-core VM. Each ran once. Cores are the pool's thread alone, without garbage collection.
Sated prefixes are held back, but not told later. Commands are `scripts/pool-cost DIR 3000 ZIPF STORE ABUSE`
at 6c3d05c; the first and last rows of "disk" ran on slightly earlier commits, before the live heap was reported.

| traffic | store | cores: minute 7 | worst minute | burst | live heap, MiB | peak resident, MiB |
|---|---|---|---|---|---|---|
| Zipf 1.0 | dossiers | 0.37 | 0.66 | 0.66 | 2,273 | 2,561 |
| | packed | 0.04 | 0.07 | 0.07 | 761 | 1,055 |
| | disk | 0.25 | 0.51 | 0.40 | | 424 |
| Zipf 0.7 | packed | 0.06 | 0.08 | 0.08 | 1,160 | 1,602 |
| | disk | 0.30 | 0.69 | 0.46 | 171 | 345 |
| flood | packed | | | | over 3,000 after 3 minutes | |
| | disk | 0.42 | 0.78 | 0.66 | 258 | 429 |
| keep-warm | disk | 0.75 | 1.81 | 1.12 | | 714 |

Dossiers and disk made the same number of blocks in every minute, 54,925 in all. The longest call with
the disk took 21 ms, and 100 ms under keep-warm. The peak includes garbage, which a node collects
sooner than this benchmark does. With 16 seats and one of them flooding 10,000 prefixes a second, the
pool took 0.02 core and peaked at 383 MiB.

Only the disk bounds memory, so it won, though packed is far cheaper in CPU. **It misses the budget of
0.12 core by a factor of two to four, and under keep-warm it cannot keep up on one core.**

## Where the time goes

- About 0.1 core is the cold path itself, mostly waiting for memory. Touching a whole page's table sets
  and buffers first lets those waits overlap.
- About 550 dossiers a second are read back, each from up to 70 chunks. Some 300 are bounds that near
  the threshold, and 200 are checks for satiety. Repeats inflate a bound, so one prefix is read several
  times as it closes in.
- Minutes 11 and 12 are the worst. Everything in the run began at once, so the first blocks' support and
  satiety all end then.
- Under keep-warm, liars' repeats use up the slack of more warm prefixes than the cache holds. A shelved
  dossier cannot tell a repeat from a new accuser. A bit per seat might; it was not tried.

## Wrong guesses

- A table that passes an evicted bound on to the newcomer, as Space-Saving does, would never forget a
  flood: the inherited error is evicted and inherited again. Evicted bounds go to counters with four
  generations instead.
- In a small mesh those counters would soon exceed the threshold, which is three verdicts. So a seat that
  evicts very many tabs is assumed to have accused everything, which costs one verdict of slack.
- We took a fixed cache for fixed memory. The process grew to 1.8 GB with 140 MiB live: cached arrays
  lived just long enough to grow old, and the old heap was not collected. They are now used again.
- Huge pages gained little in this benchmark: 0.26 core against 0.32 in minute 6.

Designing this found a bug in the first layout. A case counted verdicts toward its next review only once
the prefix was warm, so after an old lift or block the next quorum needed up to 41%.

## Why it broke after ten minutes, and folders

In the rig the node kept up for ten minutes and then fell behind for good: 19,933 of 59,986 blocks were
missing on a busy 32-core Xeon (`ef00eb2`, `bench rig --nodes 3000 --seconds 900`). There were two causes.

**A bound that could not be met.** A case knows how much more support it needs before a review is worth
while. That was worked out from all the verdicts held, which are eleven minutes' worth. A prefix at a
steady 19.5% has 21.4% in eleven minutes, so it needed nothing, and each of its verdicts caused a review.
Now the shortfall is from the highest sum over any one life (`Tally.peak`). A test of 500 such prefixes
reads 33,500 chunks instead of 167,000.

**Reading a bucket for one prefix.** Nine tenths of what was read belonged to other prefixes, and the same
60,000 prefixes were read again and again: for satiety, for renewal, and as they closed in.

| option | result |
|---|---|
| Keep all warm dossiers in memory, at 4 bytes a mark | 290 MB (arithmetic). Not built |
| Sorted runs on the disk, merged as they age | As many reads as now, until a second level of merging. Not built |
| **A folder for each prefix that is found near the threshold** | Chosen. Its marks go there instead of to the bucket, which halves the buckets too. It goes back when it cools, or liars could leave any number behind |
| Trays: let cold verdicts wait up to a second, and file them a drawer at a time | No gain (`0837fcb`, removed in `032b16c`). [A replay](catching-up.md) does use the idea |

Microbenchmark, `scripts/pool-cost DIR 3000 1.0 disk none`, on that Xeon with other work running; one run each:

| cores of the pool's thread | minute 7 | minute 11 | minute 12 | burst |
|---|---|---|---|---|
| before | 0.21 | 0.59 | 0.73 | 0.47 |
| folders and the tighter shortfall | 0.18 | 0.36 | 0.43 | 0.29 |
| and 128 drawers instead of 1,024, prefetching in stages, tallies without branches, and the collector of `40b49dc` | 0.15 | 0.27 | 0.30 | 0.21 |

All made the same 54,925 blocks. The budget of 0.12 core is still missed.

### Wrong guesses

- That trays would halve a cold verdict. On these virtual machines a load from a page not touched lately
  costs about 100 ns, and a drawer's worth together do touch fewer pages. But putting a verdict in its tray
  cost what that saved: 0.16 core against 0.14 on plain traffic, and 0.29 against 0.32 under a flood. In the
  rig the pool's share of the node was the same.
- That more inlining would help the pool. It made no difference (0.17 against 0.18).
