# New seeds

*Status: a check. Subject: the whole design.*

## The problem

[The earlier sweeps](third-core-sweeps.md) left three seeds failing, and had met a new kind of failure about every 200 seeds. The aim was 10,000 new seeds that pass.

**The aim is missed.** On the idle time of a busy machine 3,374 ran, and 17 failed. Only 203 ran on the last commit.
Each was traced. Two led to changes of the judges, one is [open](#open), and the rest led to fixes of the core. But new kinds came at the same rate to the end, so more are to be expected.

## Sweeps

The core changed all the while, so each sweep ran a later commit. A sweep that was replaced ran its open seeds to their ends, so the long and large ones count.
Seeds from 10000 draw their size. Those from 100000 have 3 + seed mod 5 founding seats, which `--nodes` must then be told.

| commit | drawn sizes | 3 to 7 seats | over 30 seats | most | cut off | failed |
|---|---|---|--:|--:|--:|---|
| `95dbc3a7` | 286, from 10000 |  | 2 | 85 | 0 | 10021, 10050, 10070, 10228 |
| before `493e8324` | 99, from 10286 |  | 2 | 95 | 0 | 10338 |
| `eed6101d` | 351, from 10385 |  | 3 | 59 | 0 | 10480 |
| `3b04e064` | 287, from 10736 |  | 0 | 28 | 0 | 10891, 10925 |
| `8750d3b3` | 211, from 11023 | 485, from 100000 | 4 | 83 | 0 | 100121 |
| `ff294b37` | 131, from 11234 | 191, from 100485 | 0 | 29 | 0 | 11243, 11253, 100613 |
| `3541df5e` | 13, from 11365 | 22, from 100676 | 0 | 29 | 0 |  |
| `a1a55ee1` | 45, from 11378 | 107, from 100698 | 0 | 30 | 0 |  |
| `33492fea` | 128, from 11423 | 182, from 100805 | 1 | 70 | 0 | 100834 |
| before `6a03812e` | 10, from 11551 | 10, from 100987 | 0 | 30 | 0 |  |
| `6a03812e` | 72, from 11561 | 105, from 100997 | 2 | 71 | 0 |  |
| `048c57ed` | 107, from 11633 | 249, from 101102 | 2 | 97 | 0 | 101155, 11704 |
| `9e9d87f4` | 36, from 11740 | 44, from 101351 | 0 | 28 | 0 | 11763 |
| `fb05bd4b` | 67, from 11776 | 136, from 101395 | 2 | 95 | 1 | 101528 |
| all | 1,843 | 1,531 | 18 | 97 | 1 | 17 |

At `6a03812e` the 37 scripted scenarios also passed with seeds 11 to 20, at 11 seats for odd seeds and 7 for even.

## Bugs in the core

Each has a test that was seen to fail without the fix. Wrong answers are in bold.

| seed | what happened | cause | test |
|---|---|---|---|
| 2666 | All turned stale as 11 seats grew to 30 | An outgrown roster stops certifying at once. The newest claim lacked the new seats' votes, so all emptied their histories | `RosterChangesTest` |
| none: by reading, after 2666 | **A power loss of all just after a change of roster lost every block older than the evidence** | No saved certificate counted under the new roster | `RosterChangesTest` |
| 4083 | A read was a 503 | It began at the final head, whose page was archived | `ShortReadTest` |
| 10021 | **An ended block came back** | The last keeper of the time had been suspended unawares, and started the rest 15 s behind | `MeshClockTest` |
| 10050 | A due block stayed `local` | A starting node found it just before it heard most seats, and did not look again | `OutagesTest` |
| 10070 | **A block that a bare majority had shown for 13 s ended** | The mesh grew. Only fresh nodes stood by a finding | `RosterChangesTest` |
| 10891 | **The same, after a new key** | Its life had ended, and the former roster's last weights already lacked the retired key | `RosterChangesTest` |
| 10228 | **A local block outlasted its life** | Accusations aged by the uptime, which misses a suspension, even a reported one | `MeshClockTest` |
| 11243, 100613 | **An ended block was `local` for an instant** after a pause | It was reviewed before the first tick | `DecisionsTest` |
| 10338 | **A false block at one node,** and others stale | [A frozen watermark](frozen-watermarks.md) | `LapsesTest` |
| 10480 | A founder's new key never wrote | It asked the founding roster too, of which a third were silent liars | `StartTest` |
| 10925 | A roster of 3 seats never took effect | The one old key left counted itself cut off, so the new key could not learn its marks | `StartTest` |
| 100834 | A roster never took effect, nor could any later one | A late seat learnt its marks only from half the seats, and only two fifths need be ready and honest | `StartTest` |
| 11253 | A due block stayed `local` | Seats that wait for the time sign nothing, so a running node counted itself in a minority | `OutagesTest` |
| 101155 | **A wiped node enforced a quorum that only full weights made** | Pages came before the debts | `StaleWeightsTest` |
| 11763 | New seats lacked a bare majority's blocks | They asked a roster that was never in force to bear them out | `RosterChangesTest` |

Seeds 4083, 10050, 10228, 10338, 11243 and 11253 were not run again, and 2614 had been reshuffled. Their tests stand for them.
None of these needed a large mesh. Most are where two of a start, a change of roster and a bare majority meet.

## Changes of the judges

A second reader accepted each.

| seed | change | why |
|---|---|---|
| 2614 | A quorum whose parts are on two sides of a bridged cut is due from the heal, if some node was fresh meanwhile | A node owes what is in its reach, and no honest seat had it. The old judge failed the new scenario `split-quorum` |
| 11704 | The same, if some node was whole | **This widens an excuse after a failure.** Watermarks move once nodes are whole, and a node turned fresh on them 0.17 s after the heal |
| 100121 | A block "against newer clears" is judged by the weights of its moment | One had risen since the last look |

## Choices

**The sleeper.** A lone keeper that slept sees what it would if all clocks had stepped, so one of the two must go wrong. It was always the sleeper.
Evidence of the sleep, such as a later certificate, covers only some cases, and I did not build it. Now a jump of under a minute is taken for a sleep, as far as most clocks agree, since a start of all allows clocks that much anyway.
**This moves the limit and does not end it.** The simulator's suspensions last at most 45 s, and it steps most clocks only in a settled mesh, so it no longer meets either side. `MeshClockTest` holds both.

**The lost history.** I weighed three cures by reasoning, and built the last.

| cure | |
|---|---|
| Save a roster's proof only after the history is saved under it | Liars can keep the proof, and show it after the outage |
| Count the disk by the former roster | Nodes stop at different claims, so none gathers a certificate |
| Keep the quorums as after an upgrade, where they merge by maximum | Debts are not kept |

I first guarded that by when the node learnt of the change. That fails for a node that missed two changes. Now the quorums are forgotten as soon as the node holds any certified progress, which is before it may endorse.
A cut of all at that moment should lose the history too, but my two tries at a test passed without the fix.

**Standing by a shown block.** I argued that liars gain nothing, since they could as well have kept their fall from being certified. **That was wrong:** wiped nodes lack a fall that was certified long ago, and [a review](review-of-the-last-rules.md) made them certify a false block.
Over 1,400 seeds had not. Only nodes that have been fresh, or whose disk is intact, stand by one now.

**A new key's first start.** No rule is exact, since a key writes while its roster still waits. It now asks only the present roster once all but *f* have answered, and new seats never asked the earlier ones.
The price is in [limits](../docs/limits.md): a snapshot from before the first page, of a key that wrote only on an island of the old roster, repeats a number.

## Open

Seed 101528 at 6 seats came after the code was frozen. Of 7 seats 5 run, and two of those are new and have not learnt their marks. The 3 others are too few to teach them, so a roster that retires a liar waits.
The fix for 100834 covers silent liars, but not honest seats that are away as well. By reading, it ends when they return.

## Not tested

A node that was misled through two changes of roster, and returns within 10 s of the second, still counts by its old roster as the outgoing one. By reading, enough such nodes could name a false claim into a certificate. My test of it never got through its set-up.

## Speed

**No gain.** A first sweep took 4,707 s of CPU for 286 seeds, two of them of 65 and 85 seats. A minute's profile was flat: the core had about three quarters, the judges' rounds 9%, and no method over 2.6% by itself. The collector took 5% of the process, and the compilers 1%.
So I changed nothing, and gave half the threads to small meshes, which get through about twice as many seeds.

## Planted bugs

At `fb05bd4b`, `scripts/planted` caught all 36. No `Check:` line was run.

Three patches had stopped fitting the code. Two more had stopped being caught, since their seeds were reshuffled. `lift-ignores-logs` was caught by 9 of the next 30 seeds, and now has 40.
`never-withdraw` now runs `outgrown-roster`, where another invariant breaks.
