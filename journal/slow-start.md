# From a start to the first watermark

*Status: stands. Subject: speed.*

## The problem

After [a restart of 1,000 nodes](restart-of-a-thousand.md) the chain to the first recent watermark took 37 s, and all of the start 92. The promise is 20.

## Each link

**One node in the rig of 1,000,** at 40 verdicts a second, killed after 80 s of load, on four busy Xeon cores. It listened after 5.1 s, was `fresh` after 9.4 and whole after 19.8. One run, before both changes below.

| in its first 25 s | CPU, s |
|---|--:|
| The quick compiler; the optimising one (first 20 s) | 6.4; 7.0 |
| The command, the config, the keys and opening the disk | 1.1 |
| Making the run key | 0.2 |
| Loading the history; the runs | 0.5; 0.1 |
| Dials and handshakes | 0.4 |
| Reading the spool, on its own thread; the replay | 0.6; 1.0 |
| The refill and its choosing | 0.4 |
| Repair, mostly proving its own disk | 1.4 |
| Indexing kept pages | 0.5 |
| All else on the core's thread, which is mostly live work | 11 |

So no link of the start itself is large but [the compilers](trained-start.md). The run key, which we had suspected, is 1%.

**Eight real nodes on four cores,** all killed under load. The figures are one node's, in seconds from its start, before both changes.

| listens | has the time | has replayed, and is in touch | has swept, so is whole | its recalled votes are certified | first watermark | `fresh` |
|--:|--:|--:|--:|--:|--:|--:|
| 6.5 | 8.4 | 9.4 | 10.4 | 11.4 | 12.4 | 13.4 |

From the time on, each step needs a heartbeat or two of W seats. So the chain is about eight gaps long, and what matters is the gap and the backlog.

**The simulator** then ran 32 seats in a throwaway harness, with a gap of 400 ms. Signatures, filing and bytes cost 25 times their price, to stand for 800 to 1,000 seats. A calm node used 60% to 70% of its CPU. A cold one was 4.5 times as slow, fading over 20 s, which is a guess on the harsh side. Nodes started within 4 s, and one in twelve up to 8 s later. The JVM's own start is not counted.

It showed what no profile had. **The mesh congested itself in its first seconds.** All nodes learnt the time together, and began to sign at the usual gap, while they replayed. The reports of delay travel in heartbeats, which were then 4 to 5 s late. So the gap rose only after 5 s, overshot to 4 s, and held up the chain while the CPU had become idle.

## What was changed

| | 90% `fresh`, s, on three seeds that were not tuned to |
|---|---|
| Before | 29; 30; 29 |
| The replay does not wait for the time | 28; 27; 26 |
| **A starting node keeps three gaps** | **20; 19; 21** |
| Both | 18; 18; 18 |

- **The slow start** lasts until the node is whole or has the mesh's watermark. To keep it until `fresh`, or at 1.5 s, gave the same on the first seed. In a mesh with CPU to spare it cost nothing: 9 and 9 s, against 9 and 10.
  Its price is that a restarted node's own posts wait up to 1.5 s for their page for some seconds, or for as long as it starts cut off.
- **The early replay was taken out again** (`53601243`, and then "Replay the spool only once the time is known"). It used the seconds in which a node waits for most seats' clocks, and gained 2 s. But after a restart of all, a page that every node had saved and marked then never turned final: `StolenKeyTest.ifTheNodesHaveSavedItThatPageTurnsFinalToo`. The replay had begun in the first tick, before `StoredLogs` knew which logs it holds, so the page never reached the vault. With the replay one tick later that test passed, but little else was run. Its gain should grow with the age of the evidence, since the spool's thread reads only 48 MB ahead.

The harness had to make the usual gap of the slow start 400 ms too, since among 32 seats it is 128. **Neither change has been timed on real nodes by itself.**

## What stands in the way

- **The JVM's start comes on top:** 3 s of CPU, and 5 to 7 s where machines are full. So by this model a restart of 1,000 takes about 26 s, and misses the promise by 6.
- **Steps that cannot overlap.** A seat states no ceiling time while it recalls a vote, and no watermark before its blocks are certified. Both keep `fresh` true.
- **A few cold nodes in a warm mesh** get no longer gap, since they are under f. In the same model five of 32 had 2.5 times the work that they could do, and stayed `stale` for the 26 s that were watched.
- **After a cut of 30% for 40 s,** 90% were `fresh` for good after 12 s, but one to three were still `stale` after 26. Repair then sent about as much as the refill. To let it wait for the refill was not tried.
- The spool is still read whole at each start. Why a restarted node once had [no links to its cell](outages-of-a-large-mesh.md#what-is-left) is still not shown.
