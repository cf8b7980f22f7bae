# Quiet once blocked, and cold verdicts stay in their cell

*Status: deleted design. Subject: gossip.*

## The problem

Some 60% of a node's CPU at 3,000 seats followed from hearing 274,000 items a second, and most of those were about prefixes
that never come near the threshold. [The first rule](telling.md) held back only what a block at 41% did not need.
Its lottery for cold verdicts lost, by a second round of pages and by what a dead reporter took with it.
[The rules](second-core/telling.md) say what is built now.

## The two steps

| step | commit | `Profile.untoldPercent` |
|---|---|---|
| quiet once blocked | `925444b` | 0 |
| and cold verdicts stay in their cell | `b1cc321`, its child, which changes only that number | 12 |

**Simulated**: the real policy and decision engine, 3,000 seats, one prefix in 40 and the counts times 40, over the second and third
verdict life. Only honest accusations are in it. About 70,000 a second of each row are the benchmark's attacks, which must be told.

    scripts/pace-model 3000 170 40 2 12 1.0      # ..., the seed, the percent, Zipf

| accusations told a second | Zipf 1.0 | Zipf 0.7 |
|---|---|---|
| quiet once blocked | 227,000 | 378,000 |
| and cold verdicts stay in their cell | **148,000** | **185,000** |

The time to block, simulated on `3c324ad`, where the quiet rule was still the first one. This is the first 100 s, with the burst.
*Thin* keeps one prefix in 20.

| seats | told a second, at 0 and 12 | p99, ms | thin: p99 | thin: pages/s |
|---|---|---|---|---|
| 300 | 37,600 → 12,400 | 160 → 212 | 208 → 104 | 384 → 534 |
| 1,000 | | | 268 → 174 | 1,114 → 1,442 |
| 3,000 | 378,000 → 90,000 | 690 → 736 | 410 → 360 | 3,206 → 3,475 |

At 3,000 the p99 of wide attacks went from 630 to 684 ms, and that of slow ones from 689 to 738. So there is no second round.
On thin traffic the rule is *faster*, since cellmates see a sudden attack before any page does. On busy traffic it is a little
slower, since whatever is wanted is urgent, and that spends a reporter's [credit](patience.md).

**The rig**, at `6fe6aea` with the number at 0 and at 12. These are the first 90 s, with the burst. **The machine had no core to spare, and the rig
kept up in none of these runs.** The counts of items stand. The times say more about the machine than about the rules, and the 1 s is not shown by them.

    ./repmesh bench rig --nodes 3000 --seconds 40 --warmup 50 --json

| | items/s | p50, p99, ms | cores | Mbit/s in, out | the rig was late by up to |
|---|---|---|---|---|---|
| quiet once blocked | 411,000 | 1,002, 2,460 | 0.91 | 23, 23 | 14 s, so the run is rejected |
| and cold verdicts stay in their cell | 98,000 | 1,789, 4,304 | 0.66 | 13, 17 | 4.5 s |
| the same | 93,000 | 738, 4,705 | 0.69 | 14, 17 | 3.3 s |
| the same | 91,000 | 629, 3,641 | 0.59 | 12, 14 | 2.6 s |

The last three kept every promise. News is now 4.4 Mbit/s and the pages' headers 3.7, so fewer items alone cannot bring the traffic much lower.

## Choices

**How cellmates hear.** Reading each other's pages would need no new message, but comes a page late, which is how the lottery lost.
So they send fingerprints as verdicts are posted. At 1,000 seats that is 830 messages and 0.23 Mbit/s each way, and they leave with the
bundles of news: the rig's node sent 2,290 segments a second, against 2,180 with the rule off.

**What a node does about a cellmate that it cannot hear.** It counts it as accusing everything, but only against its own *new* verdicts.
The last to accuse a prefix in a cell has heard the earlier ones or counts them, so the bound holds without anyone telling what it already
holds. The plain reading would have each member tell its 36,000 cold verdicts whenever an eighth of its cell is slow for a moment, which
answers slowness with more work.

**Whom it asks for what it missed.** The cellmate itself, for all that it holds: 4 bytes and an age for each. Fetching the pages from their witnesses
would be 80 MB and 67,000 signatures at each start (arithmetic). It would stop a liar from being counted as accusing everything by
saying nothing. But within its allowance that liar can really accuse 840,000 prefixes in a life, which comes to nearly the same.
So 10% of liars who work at it bring the mesh close to the first row of the table, either way.

**The cell's table** need only never count too few. So it keeps 4 bytes for an accusation, with part of a salted fingerprint and a coarse
time: about 13 MB at the target (arithmetic), and 2 MB for a cellmate that floods.

**When to go quiet.** Not at three quarters of the sample: with a fifth of it lying and a few down, that is never reached. A reporter waits until
more of its sample hold the block than can be liars, which the decision lane counts anyway. From then the block is not withdrawn, and agreement takes it to every node.

**Renewal.** The first rule told all that was held, once in a life: for a prefix that every sensor sees, 3,000 accusations where 790 would do. The age of
the last quorum when it was found says how long a quorum takes to gather, so a renewal asks for a quarter more than that, and for all only if that fails.

## The price

- Under 8%, `support` is a floor. Of prefixes drawn evenly, 98% were within 2 points, and of 570 unblocked ones drawn by traffic the worst was about 5 short (rig, 3,000 seats).
  A cell's own count is no better a guess: one head is 1.3 points, and a cell is one site.
- An attack that under 12% of each site sees, over minutes, starts no watch. Telling every prefix of 1% would be telling nearly everything.
  Up to 300 seats one sensor at each of three sites is 1%, and no cell could know of the other two. So holding back now begins above 300, where it began at 200.
- `why` on a cold prefix searches every log, like [one on an old block](why.md).
- A node that is more than 8 s behind the news tells its new cold verdicts. If the whole mesh is, it hears up to the first row.
- A roster that changes a cell makes each member fetch about 15 MB from the others (arithmetic).

## What went wrong

- A withdrawn draft lost the accusations that it had released. That could only shorten a hold before, and would now have lost a block.
- The first messages to cellmates left whenever a bundle had left *since the last one*, and so mostly in a packet of their own: 2,700 to 2,850 segments a second.
  The rig wrote its side of them apart too.
- In the rig, a late thread ran all its overdue ticks before it heard that a prefix was wanted, and slow attacks took up to 5.8 s.
- The rig's seats now cost more than before, since each looks into its cell's table: over two cores at 3,000 seats. The last seconds of a burst, when its rate climbs, show that first.
