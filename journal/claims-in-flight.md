# Few claims in flight, and a shorter gap

*Status: stands. Subject: blocks.*

## The problem

Among 3,000 seats the p99 to `block` was 1.8 s in the rig, and votes took 100 thousandths of a core (mcore).
Then 1,000 real nodes collapsed. Votes took 210 mcore there, heartbeats grew towards their limit of 4 KiB, and each node wrote 29 MB/s, mostly certificates. The rig shows none of that, since its seats all agree.

## The timers on a block's path

| step | at a gap of 650 ms | of 400 |
|---|--:|--:|
| The verdicts wait for their pages. A slow attack needs three quarters of them, and the worst wide one 83% | 520 | 320 |
| Two hops, half a bundle's 110 ms, and two rests | 130 | 130 |
| The next honest turn, at the p99: steps of 125 ms, or of 83 | 250 | 170 |
| The claim's two hops | 80 | 80 |
| 60% of the seats sign, of the 90% that are honest | 435 | 270 |
| Two hops again | 130 | 130 |
| **Sum, by arithmetic** | **1,545** | **1,100** |

Without the rests, bundles and turns that is 1.47 gaps and six hops: about 0.7 s at 400 ms.

## How it was measured

Whole cores ran on simulated time, with no queues. Each figure is of one run and one seed.

- **Prompt:** 40 seats, 35 ms a hop, 50 blocks a second that one verdict decides. A tenth of the makers and a quarter of the main turns are wasted. Time is to `block` at the last node.
- **Late:** 20 seats under the benchmark's steady traffic, with a gap of 650 ms. Each link has a delay of its own, up to three quarters of the stated lateness, and each receiver is late in its own degree.

## More turns

| steps in a turn, at a gap of 400 ms | p50 | p99 | claims a second | claims in a vote | bytes of sections |
|---|--:|--:|--:|--:|--:|
| 2, as before | 713 | 1,092 | 6.4 | 5.0 | 337 |
| **3** (`2321eebc`) | 682 | 950 | 10.5 | 8.2 | 468 |
| 4 | 665 | 907 | 14.4 | 10.9 | 576 |

The last two rows had turns of 240 ms. Among 60 seats with only the tenth wasted, the gap alone took the p99 from 1,392 to 972 ms (`adbd0809`).
Two claimants in a turn were not built: for as many claims, shorter steps also shorten the usual wait. The model has no spare turns, so only the simulator's liars have tried the second one.

## A late mesh

Long masks were not the cause. A vote named up to 28 claims of 41 bytes each, and under five had a mask with holes. There were two reasons for so many.

- A seat paced its claims by the age of the heartbeats that it had heard. A prompt seat so claimed at full speed, while the others took seconds to endorse. It now also goes by how long certificates take [`ClaimPace`].
- A lift stayed overdue for as long as further clears came, though its block was gone. That held for 17% of the turns in a prompt mesh, and 56% at a lateness of 1 s. It brought three claimants a turn, and ended the spare turns.

| lateness | rule | claims a second | claims in a vote | bytes of sections | certificates fetched a second | found to certified: p50, p99 | stale |
|---|---|--:|--:|--:|--:|---|--:|
| 3 s | before | 2.8 | 11.6 | 1,136 | 0.20 | 3.7, 6.0 s | 72% |
| | the pace alone, for two in flight | 1.5 | 6.8 | 754 | 0.01 | 3.8, 6.0 s | 79% |
| | **both, for three** (`5849f714`) | 0.8 | 5.6 | 590 | 0.01 | 3.8, 6.2 s | 72% |
| 1 s | before, among 24 seats | 8.4 | 23.7 | 1,233 | 0.04 | 1.4, 2.2 s | 0 |
| | the pace alone | 4.2 | 10.6 | 594 | 0 | 1.6, 2.5 s | 0 |
| | **both** | 2.5 | 7.6 | 485 | 0 | 1.6, 2.7 s | 0 |

So a late mesh now has smaller votes than a prompt one, which has 728 bytes at that gap. The price is up to 0.5 s in a mesh that is late already. The hard limit of a vote is still 4 KiB, and liars can fill it.

## The cost of counting and saving

These were not measured apart.

| change | commit | what it was aimed at, in mcore |
|---|---|---|
| A renewal is not tallied again at each new debt | `d7982e9e` | 24 in the rig at 3,000 |
| Equal votes are looked up and added once | `ded35a80` | 38 there |
| One certificate is saved for all young tips | `ded35a80` | 10 there, and 27 among 1,000 real nodes |
| One is served for them too | `5b1b8438` | 46 at a starved node in the rig |
| Only the seats that vote for an unknown claim are walked | `5849f714` | 44 among 1,000 real nodes |

## What is left

**The gap of 400 ms needs a core with room.** In [the rig at 3,000](page-keys.md) the p99 was 1.1 s against 1.3 on a quiet host, but 5.2 and 5.7 s against 2.5 and 1.9 on a busy one. The rig's seats do not stretch their gap, as real ones do. No real mesh of that size has run at 400 ms, and 1,000 real nodes with about a core each asked for a gap of 1 s while calm. On such machines set `page_gap_ms` to 650 or more.

**Votes still swell after a heal.** Among those 1,000 nodes, with the pace above, votes took about 55 mcore, and a certificate had 0.4 MB while the mesh was calm. In the minute after a cut of 30% it had 2 MB, so a heartbeat had about 3 kB of sections, and the tips in a question took 1.7 kB.
That was with under one claim a second, of about 1,000 findings. So it is probably masks with holes, at one bit for each finding after the first hole, and debts come first in a claim. It is not shown: 20 simulated seats with a cut have few debts, and their votes had 235 bytes.
[Lifts and debts at a claim's front](outages-of-a-large-mesh.md#why-votes-swelled) have since been shown to do that. To try then was: debts in claims of their own while the mesh is late, which would also save many blocks their second count; and masks as runs.
In that simulation the endorsements of checkpoints were as large as the votes, at about 400 bytes.

## What failed, and wrong guesses

- **The look-up of equal votes leaked.** Votes that were kept to be read faster referred to closed ballots, and so to a minute of heartbeats: 45% of a node's live objects. `d8802e68` frees them: a node among 1,000 in the rig now held 1,001 heartbeats, where it had 75,590.
- **Half the heartbeats' age as the pace,** in place of two thirds, made a mesh that cannot check all heartbeats stale. Claims cost signatures too.
- **No spare turn after a slow certificate** made a congested mesh stale in one seed of 24, after five wasted turns in a row. To let further seats step in sooner did not help. A spare turn is now used if no claim is in flight (`c1e1ab27`).
- Two cases of `OvertakenNodeTest` seemed to depend on the spare turns. They flipped with the seed without them too.

## Not built

- **Certificates of votes alone.** Since run keys, a signer takes 608 bytes before its sections. What is not its vote mostly repeats the signer before, and a hash in its place would take 32 bytes. So next to nothing is to gain, by arithmetic. Fewer certificates gain more.
- **An early page for a verdict that would decide.** In a wide attack no author sees the quorum coming, and those are as slow as the slow ones.
- **An urgent frame that ends a rest.** A resting thread does not read its sockets, so it would have to wake for every frame. The claim's three rests are about 35 ms.
- **Aggregate signatures,** so that a vote need not wait for a page. They would take about 0.3 s off, but need a native library and a second path for partial endorsements. That is what is left to try.
- **Cheaper reviews of lifts,** which take 9 to 18 mcore in a late mesh. To review them less often would make late lifts later.
