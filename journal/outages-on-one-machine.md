# The outages again, on one machine

*Status: a measurement. Subject: overload.*

[The runs of 300 and 1,000 nodes](full-size.md) needed many machines, and have not been repeated. These are what eight cores of one machine allow, at `e3560c41`, one run each.
Other work used the same cores, at a load of 115 to 200 on the machine's 32. Only the rig's runs had a higher priority.

## Real nodes

    ./repmesh bench outages-and-restart --nodes 16 --warmup 25 --seconds 180

| nodes | p99, s | fresh after the loss of power, the cut, the wipe and the restart of all, s | promises |
|---|--:|---|---|
| 16 | 2.0 | 11, 5, 16, 22 | The judge found no breach in 11,778 blocks. The last start missed its 20 s, and up to four nodes were stale at other times |
| 32, for 216 s | 112 | 46, 44, 116, 80 | **Broken:** 1,201 late and 13 false blocks, 3 late lifts, and 2 wrong answers from a fresh node |
| 20, for 120 s, beside the next row | 11.8 | 53, 10, 73, 53 | **Broken:** 286 late blocks, 1 false, 6 late lifts. The wiped node's start ended in a kill, probably by the restart of all |
| 20, without [the cures for slow nodes](slow-node-at-size.md) | 12.0 | 56, 10, 82, 63 | **Broken:** 219 late blocks, 4 false, 3 late lifts |

The last three were short of CPU, and mostly stale before the first outage. None missed a block or lost a sampled entry. The false blocks that they name were of lifted prefixes.
**The two wrong answers are not traced.** Both are of one prefix, in a run whose posts took up to 27 s. [Earlier ones](full-size.md#the-wrong-answers-of-runs-2-7-and-8) came from the benchmark's counting a verdict before its 200.

## The rig

    ./repmesh bench rig --nodes 1000 --warmup 30 --seconds 100 --traffic crash-at-peak --restart-at 20 --wipe-at 75

It can play the loss of a site, and a restart and a wipe of its one node. It cannot play a cut or a restart of all.

| seats | p99, s | from the kill to fresh, s: restart, wipe | promises |
|---|--:|---|---|
| 1,000 | 1.8 | 6, 7 | Kept |
| 3,000 | 7.1 | 24, 32 | **Broken:** those times, and 5 late lifts. After the restart it was stale again for 22 s. Three minutes after the load it was not yet whole |

Before the public holders, a wiped node among 3,000 was fresh in [5 to 7 s on a quiet host, and 9 to 17 s on a crowded one](starting-under-load.md). It then had about 800 links.
Now it makes over 2,000 while its code is cold, at 15 to 180 a second, and stores the pages of 677 logs, which it never skips.
Meanwhile each page of its tail times out every few seconds and asks every seat again. By reading, those questions wait for their links, and are then all answered: it read up to 8,500 frames a second.

### On idle cores

    ./repmesh bench rig --nodes 3000 --warmup 10 --seconds 48 --restart-at 2 --wipe-at 26

Three runs each, in turn, on 32 idle cores. The times are from the node's log, and run from when it listens until it is fresh, so they leave out the JVM's start.
A limit of 105 s ended every run during its last checks, so **none was judged.**

| build | restart, s | wipe, s |
|---|---|---|
| `da002c73` | 3.2; 2.9; 5.5 | 5.1; 7.5; 9.2 |
| with a repeated question queued once for each dial, and [less progress in claims](bugs/progress-in-every-claim.md) | 3.7; 2.9; 4.2 | 5.8; 4.6; 8.4 |

No node was stale again once it was fresh. So the 24 and 32 s need a shortage of CPU, or the longer run with its lost site, which these lack.
Queueing a question once gained nothing beyond the spread. It also made a link drop a frame that equals another, which `NetworkTest` does not allow, so it was left out.
Dialling only the cell and the partners until the node is fresh was not tried. It would put off the node's first acknowledgement.
