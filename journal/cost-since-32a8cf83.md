# What the fixes cost

*Status: a measurement. Subject: speed.*

`./repmesh bench rig --nodes 3000 --warmup 10 --seconds 15 --json` ran three times for each commit, in turn, on 32 idle cores. Every run kept every promise.
The runs are short, and have one real node with nobody away.

| figure | `32a8cf83` | `49b815c9` |
|---|---|---|
| p50 to `block`, ms | 987; 978; 966 | 1,095; 1,108; 1,114 |
| p99 to `block`, ms | 1,543; 1,633; 1,287 | 1,480; 1,799; 1,584 |
| p99 to enforced, ms | 751; 680; 676 | 660; 676; 674 |
| p99 to acknowledged, ms | 957; 925; 876 | 888; 904; 908 |
| cores | 1.34; 1.19; 1.30 | 1.34; 1.48; 1.37 |
| MiB | 795; 792; 795 | 911; 882; 922 |
| Mbit/s in | 49.9; 49.6; 49.0 | 52.8; 51.6; 50.9 |
| MB/s written | 0.87; 0.89; 0.81 | 2.10; 1.21; 1.25 |

The median block is certified about 130 ms later, which fits [the larger certificates](late-certificates.md). Memory is up by about 14%. Neither was traced to one change.

There is no figure for 100 real nodes. All six runs of `bench burst --nodes 100 --seconds 30` were cut off by a limit of 150 s that was too short for them.
At 130 s, 63 to 90 nodes were not fresh at `32a8cf83`, and 90 in each run at `355eec12`.

## With public holders and the spool

The same command and machine, later. Every run kept every promise. Only the end of each run's output was kept, which lacks the times; [public-holders](public-holders.md#what-it-costs) has those, from shared cores.

| figure | `32a8cf83` | `8b8d314a` |
|---|---|---|
| cores, in the last 5 s | 1.37; 1.32; 1.29 | 1.61; 1.61; 1.53 |
| MiB | 812; 793; 793 | 957; 935; 949 |
| MB/s in | 5.7; 6.0; 5.9 | 7.9; 8.3; 8.0 |
| messages a second, in | 1,002; 1,121; 1,123 | 2,761; 2,748; 2,756 |
| GiB of disk a day | too little to show in 15 s | 190; 210; 198 |

## A hundred real nodes

`./repmesh bench steady --nodes 100 --warmup 60 --seconds 20 --json` on 32 idle cores, three runs each in turn. Each pair of rows had a machine of its own. **The fixes have broken the 10 s here, and the changes below only make that milder.**

| commit | p99 to `block`, ms | p99 to acknowledged, ms | CPU, s | promises |
|---|---|---|---|---|
| `32a8cf83` | 2,071; 1,771; 1,517 | 1,441; 1,186; 1,020 | 3,351; 3,177; 3,073 | |
| `8e471e1d` | 18,135; 7,492; 7,130 | 25,818; 10,735; 9,845 | 4,182; 3,800; 3,821 | 1,045 late blocks in the first |
| `32a8cf83` | 3,244; 2,130; 1,280 | 2,272; 1,273; 896 | 3,452; 3,093; 2,885 | kept |
| with the first two changes | 8,484; 5,431; 4,189 | 8,420; 3,556; 2,808 | 3,813; 3,649; 3,472 | 6 late or missing lifts in the first |
| `32a8cf83` | 1,864; 1,443; 1,458 | 1,266; 1,008; 983 | 3,394; 3,026; 3,048 | kept |
| with all | 4,279; 9,840; 3,792 | 2,866; 11,197; 2,533 | 3,527; 3,952; 3,474 | 12 late blocks in the second |

Only the first breach of those two runs was kept. The later commits have other fixes too, so the table gives no change's own gain. These figures do, from smaller runs:

| change | by itself |
|---|---|
| [Claims are synced with their certificates](bugs/certificates-cost-twice.md) | Their threads take 0.0006 core for both folders, against 0.003 for one at `32a8cf83` |
| [Sparse rights rest](bugs/sparse-rights-never-rest.md) | 4 rounds for 32. They took 6% of the core's thread in the rig |
| [The search for outcomes rests](bugs/searches-back-to-back.md) | 7,534 pages read for 18,820. It took 11% of that thread in a late mesh of 16 |
| Certificates are encoded once | One encoding for two. Saving them took over 7% of that thread there |
| Ids are compared by hand | That took 7% of a simulated late mesh of 32. Not measured apart afterwards |

### Where the rest goes

The old code left 1 to 6 of the 32 cores idle, and the rig shows a node that is on time taking about 15% more CPU since. So the machine fills, and lateness then costs more than it did. For a node in the last pair of rows:

| | `32a8cf83` | now |
|---|---|---|
| the core's thread, thousandths of a core | 160 to 178 | 192 to 197 |
| the collector's threads | 11 to 15 | 20 to 22 |
| messages in, a second | 330 to 380 | 229 to 272 |
| kB/s in | 387 to 439 | 621 to 638 |
| MB/s written | 0.4 | 1.6 |

Fewer messages carry more bytes. Whole cores in simulated time show why. Under this traffic, with 32 seats and 500 ms on each link, a heartbeat had 580 to 680 bytes and named 5 to 7 claims. Now it has 1,230 to 1,290, and names 10 to 13.
Seats differ on a few debts in a claim, so it is not endorsed whole and waits for the counts. It is then overdue, and volunteers claim it again. Every node saves a certificate for each claim that it names.

| tried or suspected | outcome |
|---|---|
| The disk: syncs rose from 17 to 24 a second | A wrong guess. The cores were full, and nothing waited for the disk |
| Signatures took twice as long in one profile | It did not repeat |
| Resent pages | Under 0.1 a second at the sampled nodes |
| Volunteers wait for 3 or 4 lags, not 2 | At 24 seats, 115 and 93 claims in 20 s, for 125. Not kept: liars' turns would delay blocks more |
| A slow mesh has fewer volunteers | 101 claims. Not kept, for the same reason |
| Debts go into only some claims, so that the others are endorsed whole | Taken for the likeliest cure, which was [mostly wrong](#what-seats-differ-on) |

The run with 12 late blocks was the only one in which nodes were seen reading each other's finds, as after the outcomes of each tenth minute. That may be what tipped it, and was not traced.

No quick test shows this yet. With 16 seats, 500 ms on each link and made-up debts, 40 s had 160 to 164 claims, for 128 at `32a8cf83`. That is too close for a limit, and 32 seats took over 50 s to simulate.

## What seats differ on

A profile of 20 real nodes is flat: the core's thread has 54% of the CPU, the API's 14%, the compilers 12% and the disks' threads 13%. All of certification is 16%, and no method of ours but the check of signatures has 2% by itself.

So 20 whole cores played the benchmark's traffic in simulated time, and counted which findings seats refuse. **It is mostly [the progress](bugs/progress-in-every-claim.md), and seldom a debt.** One run each; the claims are those of 20 s.

| rule | 300 ms a link: claims | bytes of a vote | median wait for a certificate, ms | 550 ms: claims | bytes | wait |
|---|--:|--:|--:|--:|--:|--:|
| as before | 164 | 803 | 1,214 | 60 | 606 | 2,158 |
| debts, outcomes and rights in every fourth turn | 165 | 833 | 1,212 | | | |
| the progress in every fourth turn | 156 | 666 | 1,077 | | | |
| both | 150 | 609 | 1,104 | | | |
| **chosen:** a claim of other findings adds a progress a round later | 135 | 574 | 1,064 | 63 | 529 | 1,815 |
| that, and debts in every fourth turn | | | | 52 | 430 | 1,815 |

The last would let liars keep their weight for seconds longer in a late mesh, so it was left out.
Among 100 real nodes the chosen rule gains little. The third pair had a like host, and shows 5%; in the others the host was busier for the old code.

| commit | p99 to `block`, ms | CPU, s | waited for the host, s | promises |
|---|---|---|---|---|
| `da002c73` | 8,351; 8,203; 3,788 | 3,850; 3,846; 3,505 | 45; 17; 2 | 6 late or missing lifts; 2; kept |
| with that rule | 6,198; 5,505; 3,600 | 3,543; 3,600; 3,455 | 5; 7; 2 | kept |

## All the fixes

Both commands above, three runs each in turn, each benchmark on a 32-core EPYC VM of its own. Costs are the worst node's. Later commits have a few more fixes, and were not measured.

| 100 real nodes | `32a8cf83` | `44298012` |
|---|---|---|
| waited for the host, s | 340; 273; 6 | 317; 94; 2 |
| p50 to `block`, ms | 2,657; 2,964; 1,015 | 9,800; 4,250; 3,434 |
| p99 to `block`, ms | 4,219; 4,388; 2,200 | 14,025; 6,735; 4,988 |
| slowest timed block, ms | 5,470; 5,305; 2,447 | 17,056; 7,432; 5,827 |
| slowest untimed block, ms | 6,894; 4,993; 3,689 | 21,648; 7,545; 5,850 |
| p99 to acknowledged, ms | 4,418; 4,024; 1,467 | 24,086; 4,412; 3,385 |
| CPU of the whole run, s | 3,643; 3,370; 3,106 | 4,003; 3,675; 3,527 |
| cores | 0.27; 0.29; 0.30 | 0.31; 0.29; 0.31 |
| MiB | 346; 351; 330 | 490; 459; 484 |
| Mbit/s in | 5.1; 4.8; 4.5 | 8.7; 5.9; 6.2 |
| MB/s written | 0.9; 0.7; 0.5 | 3.5; 2.5; 2.3 |
| promises | kept | **775 late blocks and 23 late or missing lifts**; kept; kept |

Only the first two kinds of breach in that run were kept. It had no missing or false block, and no wrong answer. **The bug is still open:** the old code bore a host that was as busy.

| the rig, 3,000 seats | `32a8cf83` | `70b3e8d4` |
|---|---|---|
| p50 to `block`, ms | 967; 968; 979 | 1,491; 1,548; 1,510 |
| p99 to `block`, ms | 1,496; 1,317; 1,547 | 1,984; 2,060; 2,101 |
| p99 to enforced, ms | 765; 658; 670 | 1,202; 1,330; 1,205 |
| p99 to acknowledged, ms | 902; 904; 846 | 1,628; 1,779; 1,593 |
| cores | 1.18; 1.42; 1.29 | 1.55; 1.62; 1.55 |
| MiB | 814; 805; 874 | 1,075; 1,050; 1,037 |
| Mbit/s in | 48.5; 49.0; 49.4 | 71.7; 72.3; 71.0 |
| Mbit/s out | 53.6; 49.6; 50.5 | 75.4; 72.7; 74.6 |
| MB/s written | 0.8; 0.8; 0.8 | 11.6; 11.6; 11.4 |
| promises | kept | kept |

The writes have grown fourteenfold. A node now keeps 677 logs, the spool, and its certificates twice; their shares were not traced.

## Older figures

Costs are the worst node's, in its worst minute. The 100 nodes ran `bench burst`.

| mesh | commit | p99, ms | cores | MiB | Mbit/s in | promises |
|---|---|---|---|---|---|---|
| [one node of 3,000](public-holders.md#what-it-costs), three short runs | `e4294dd2` | 2,166; 2,057; 2,556 | | | | kept |
| [the same before pages had f + 3 copies](cost-at-3000-seats.md#runs), 12 minutes, on a crowded machine | `25ea3e2c` | 1,710 | 1.28 | 3,600 | 47 | kept |
| [the same on a quiet machine](cost-at-3000-seats.md#other-traffic-and-the-second-core), three short runs | `584e5f1c` | 1,710; 1,580; 1,590 | 1.08 | 1,250 | 46 | kept |
| the last release, in turn with those; its rig ran late | `33831a28` | 2,980; 1,070; 1,210 | 1.06 | 400 | 13 | kept |
| [100 nodes on 32 cores](crowded-cores.md#a-hundred-nodes), three short runs on a busy host | `92f80510` | 6,290; 4,860; 3,630 | 0.31 | 379 | 4.9 | kept |
| the last release, in turn with those; the host was busier still in two | `33831a28` | 60,400; 4,190; 35,400 | 0.31 | 290 | 4.0 | broken in all three |
| [300 nodes on 75 machines](full-size.md#the-runs), four kinds of outage in 6 minutes | a draft of `0fa6dbce` | 4,718 | 1.23 | 1,052 | 33 | kept, but `stale` for 98 s after a restart of all |
| [1,000 nodes on 252 machines](full-size.md#a-thousand-nodes), the same in 12 minutes | `0b1f4a9d` | 9,509 | 1.44 | 2,348 | 81 | **broken**: 263 late blocks, 55 late lifts, no writes after a heal (fixed, not run again), not `fresh` again after a restart of all, and more |
