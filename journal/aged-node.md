# What a node costs once its evidence is full

*Status: stands. Subject: speed.*

## The problem

The aim was a node among 3,000 at half of `f155936a`'s CPU after 12 minutes. This page has all but the path of a signed item. **The aim is missed.** One large regression is gone, and the rest of the profile is flat.

Two costs show only with age. Scoring grows for 22 minutes, which is how long claims are kept. Tallies rise fourfold in minute 10, when the first verdicts end their life. A rig with `--warmup` over 20 climbs to its rate, so an aged node takes `bench rig --nodes 1000 --warmup 40 --seconds 720`.

## The method

Five cores of a shared 32-core Xeon VM, with async-profiler. Figures are thousandths of a core. **The same code differed by up to 60% between minutes,** so counted work decided where there was any. Each run was made once, on seed 5.
Two drivers, which are not kept, played the benchmark's traffic for 13 or 14 simulated minutes: one into `Credibility`, and one into `EvidenceStore`, with a renewal every two minutes. Their caches are warm, so a real node pays about twice as much.

## Scoring

The rules against [echoed confirmations](echoed-confirmations.md) reckoned every seat with a quorum's error anew, over all its claims and their confirmers, for each confirmation that concerned it. That is every honest seat. It took a third of a real node among 500, and half of one among 100. It also used up its budget, so it fell further behind each minute, and held the horizon back.

| the driver among 1,000, minutes 11 to 13 | mcore | MB/s | behind, s |
|---|--:|--:|--:|
| `514f5c06` | 177 to 184 | 65 | 20 to 23, and rising |
| "Reckon no credits for a seat that quorums have made good" | 20 to 26 | 7 | 3 |

Both ended with the same debts and the same conduct of every seat. That commit has three parts, which were not measured apart:

- A seat is passed over if the right verdicts that quorums found make good all that anyone holds against it, and it has no older debt. It owes nothing whoever confirmed what, and the test follows from the set of confirmations, so all nodes still agree.
- Claims that only seats without a say have confirmed are set aside until the says change. So caught liars cost nothing.
- What is left is counted in arrays, and its budget counts it more truly.

Liars that keep their say can still send every seat the long way, by slander. The budget bounds that, and it was not measured.

Flat arrays alone were not built: a round of all seats among 3,000 would still have taken about 12 s, by arithmetic. Leaving the claims of seats without a say unlisted would save a little more, but they would count late once a say came back.

## Tallies

In minute 11 the driver tallied 1,950 quorums a second that were not there, where minute 10 had 350. There were two causes.

- The life that came nearest to a quorum was over, but each new verdict took from its small slack. It now has a **late slack** of its own, from which only verdicts over 5 s old and rising weights take.
- Each timer of a watch tallied the quorum too.

| the driver among 1,000, minute 13, a second | tallies that found no quorum | of watches | work, in thousands of verdicts |
|---|--:|--:|--:|
| before | 1,953 | 5,473 | 1,566 |
| the late slack, and timers four times as fine | 1,057 | 4,581 | 1,139 |
| and a timer leaves the quorum's slack alone | 387 | 4,581 | 864 |

All three found the same 59,535 prefixes, each in the same step.

**A real node did not show that gain.** Its tallies of quorums took 52 before and after, in minute 11. The driver was wrong about renewals. A prefix that is barely over the bar has a quorum that is nearly a life old, so its renewal cannot wait, and is claimed whenever it gains `RenewalPace.leastGainMillis`, which is 6.6 s among 1,000. By arithmetic that is some 4,000 prefixes, and 600 renewals a second. They were not counted.

Since `f155936a` each renewal also states a stamp, and bearing that out read its verdicts once more.

| endorsing, in the rig among 1,000 | minute 10 | minute 11 |
|---|--:|--:|
| `f155936a` | 18 | 16 |
| with the stamp, in a run that had fallen behind | not read | 39 |
| "Bear a renewal's stamp out without a sort": **no gain,** since the cost is the reading | 42 | 54 |
| "Endorse a renewal that this node has just found without a tally" | 18 | 16 |

Unchanged code ran a quarter faster in the last row's run, so a part of that gain is the machine's.

## The whole node

The rig among 1,000, in turn. The later build also has the cheaper items and the trained profiles. Both runs kept every promise, with a p99 of 1.9 s, and in both the rig itself was late at times. Filing is the same code in both, so it shows how fast the machine was.

| | `f155936a`, minute 7 | minute 11 | after these changes, minute 7 | minute 11 |
|---|--:|--:|--:|--:|
| filing | 42 | 46 | 49 | 33 |
| reviews of alerts and watches | 24 | 84 | 32 | 68 |
| endorsing | 11 | 16 | 18 | 16 |
| scoring: also "Score four times a second, and keep counts in flat arrays", and "Read no verdicts of a tipped prefix that has no old ones" | 53 | 63 | 35 | 26 |
| held logs: "Check whole disks and saved votes less often" | 17 | 17 | 7 | 4 |
| ceilings: "Walk no mark's move twice for one ceiling" | 8 | 6 | 4 | 2 |
| rounds of seals | 15 | 22 | 21 | 18 |
| **the node** | **681** | **831** | **702** | **597** |
| the node, as a multiple of its filing | 16.4 | 18.1 | 14.4 | 17.9 |

So by this measure a node among 1,000 costs 1% to 12% less than `f155936a`'s, where half was the aim. **Among 3,000 nothing was judged.** On these cores the node fell behind in all four runs, of either version, at about 1.2 cores.
Marking after 256 MiB of old garbage, not 128, was not measured by itself.

## What failed

| | result |
|---|---|
| A young heap of 480 MiB, not 160 ("Let a large node's young heap grow to 480 MiB", taken out by "Hold the young heap to 160 MiB again") | Among 3,000, pauses took 68 against 76, and were 50 to 310 ms long against 25 to 120. The guess was that a collection mostly copies each seat's newest item. But the node was behind in both runs, and its queue was copied too. A node that keeps up might gain |
| One block for each shard's tail that stays in place (in "Read no verdicts of a tipped prefix that has no old ones", taken out by "Let tails write to new blocks again") | 10.5 before and after. The guess was that misses of the TLB were the cost |
| Loading the verdicts of 64 timers' records ahead | No gain in the driver. It was never committed |
| Filing once a tick, not in each turn | Not built. In a plain loop over 128 MB, a load took 14 ns when warm, 56 to 68 in a batch after 12 to 25 ms of sleep, and 29 after 125 ms. It would delay each quorum by 50 ms |
| A longer least gain for renewals that cannot wait | Not built: blocks would end that much sooner |

## What stands in the way

| | among 1,000, in minute 11 | what it would take |
|---|--:|---|
| Renewals that cannot wait: a tally for the alert, and another after the certificate | 38 for all tallies of quorums | A rule that renews such blocks less often, and ends none early |
| Watches: 470,000 by arithmetic, with 4,600 tallies a second in the driver | 17, and 7 to announce them | A watch that may end a little late |
| The search of the disk for late outcomes, in minutes 10 and 11 | 40 to 65 | It was not looked into here |
| Filing: three cache lines a verdict, each 30 to 60 ns though the misses overlap | 33 to 49. With warm caches a load takes 14 ns, so the least is about 10 | Larger batches, which delay blocks |
| The API | 22 to 35 at any size, with no frame over 3 | Fewer wake-ups, which delay events |

Nearly all of it is cold caches. A change of state in `Decisions` takes about 5 µs in a batch of watches, and some 30 µs when a post brings one alone.
