# Large runs of the relayed design

*Status: a measurement. Subject: speed.*

[The earlier runs](full-size.md) were of a design with 2,050 links. At most 2,048 cores and 1,000 core-hours can be had for these.

## Questions, each written before its run

1. **Two small machines, 10 nodes.** Does one unattended sequence unpack, start, drive, collect and release, now that the parts go to a judge's host?
2. **300 nodes on 25 machines of 8 cores,** as crowded as 3,000 would be on 2,048 cores. A hundred fill 32 cores, so one machine cannot say. What does a node cost among real peers, with tunnels and driver? Does a cold mesh survive at two thirds of a core each?
   The first try was void, and cost 27 core-hours: the class cache held machine code for a newer processor, and half the nodes died of an illegal instruction. `node.flags` now keeps code out of it.
3. **300 nodes on 50 machines.** Run 2 was overloaded. With twice the CPU, does the mesh keep its promises, or were the selfish relays the cause? Where does the time go?
4. **1,000 nodes on 200 machines,** the most that 2,048 cores hold with some room at today's cost. Where does the time go, and what does a node cost among that many real peers?
5. **500 nodes on 84 machines.** The causes of run 4's collapse grow with the square of the mesh, and 300 did not show them. Are they cured, at a third of the price of 1,000?
6. **1,000 nodes on 167 machines, with every outage.** Run 5 passed. Is the collapse cured at 1,000, and with it what failed [there before](full-size.md#a-thousand-nodes): writes after a heal, wiped nodes, a restart of all?
7. **Run 4 again,** on today's defaults, with pages 400 ms apart. Do 1,000 nodes keep their promises in the burst, and where does the time go now? 3,000 would have 0.5 core each where they need 0.9, and run 6 failed, so they are not started.
8. **Three small machines, 12 nodes.** Nobody knows how long 3,000 cold nodes take to be `fresh`, so the load's start is now set once they are. Does that sequence work unattended?
9. **2,000 nodes on 170 machines,** as crowded as 3,000 will be, with pages 1.25 s apart and 20 verdicts/s. The rig gives only a lower bound. What does such a node cost among real peers, does the mesh start, and do slow nodes now block in time? That decides whether 3,000 can run.
10. **Four small machines.** One bad machine fails any run, and a start costs as much as two minutes. Can several runs follow each other on one cluster, each on the machines that were quickest in a test of 5 s?
11. **Run 9 again, with its cures and nine nodes to a machine.** Does a mesh of 2,000 keep its promises when it has a third more CPU? What does its node cost when it is not starved, and so what would one of 3,000?
12. **3,000 nodes on 255 machines,** with pages 1.5 s apart and a lower rate, unless run 11 shows that they would collapse. Do they start, and do they keep their promises in the burst?
13. **1,000 nodes on the defaults,** on the best 200 of those machines, with outages if the budget holds them. Run 7 failed only at its slowest nodes. Does hearing the votes first cure that?
14. **Two small machines, 10 nodes.** The mesh is now planned for the machines that have reported, so that none is waited for. Does that sequence work unattended, and bring back each node's log and metrics?
15. **500 nodes on 72 machines,** at `514f5c06`. Its fixes sync before each vote, and size claims and answers by the link. None has met more than 50 real nodes, and a hundred fill 32 cores. Did they add work that grows with the mesh? And where does an item's time go among real peers, where it costs 250 µs and not the rig's 95?
16. **500 nodes on 60 machines,** at `d486afbd`, whose machines are about as full as those of 1,000 would be. Does asking for certificates end the tail on really slow machines, where all threads of all nodes starve alike? That is to be known before 1,000 are paid for.
17. **Run 7 again: 1,000 nodes on 200 machines, on the defaults.** Run 16 passed. Do 1,000 now keep every promise in the burst, how near are they to 3 s, and where does the time go?
18. **Four small machines, 12 nodes, and then 100 nodes on 13.** No outage has been played above one machine since run 6. Does the unattended sequence cut and restart, now that the hosts need a firewall? And are 100 nodes, with delay between their sites and the CPU that the guide gives them, `fresh` 20 s after each outage?
19. **The 100 again, restarted five times,** in a build that prints each step of a start. Run 18 took 36 s, on 80 cores that were full. Which steps take that time, and do the compilers, the gap or the sensors' retries set it? On 32 cores every step would wait for a processor.
20. **Run 18 again, with its cures, on 13 machines,** so that a node has the core that the guide gives it. Are all `fresh` in 20 s now?
21. **500 nodes on 64 machines, with every outage.** Run 20 failed only by the seconds that a start waits for CPU. Which of run 6's failures are left, and what do the nodes spend the time on until they are `fresh`?
22. **100 nodes with the evidence of 500, restarted four times.** Run 21 waited 12 s for the pass over the loaded runs alone. Does giving that pass more of each turn bring `fresh` sooner on full machines, or only delay the certificates?
23. **Run 20 again, with two cores a node,** on the day's last code. Its machines were full for 20 s after each start. Does a mesh with room keep every promise through the outages, and so what must the guide advise?

## Method

Virtual machines of 8 EPYC cores and 32 GiB, in three regions 20, 30 and 40 ms apart. All traffic goes through a tunnel that runs on those cores. Processors differ between machines, and some hosts withhold over half their CPU.
A tenth of the seats collude and are `--selfish`, and a guest joins for every five of them. One node on some machines had a profiler. One run each, so nothing here shows a single change's gain.

## The runs

`burst --warmup 100 --seconds 60`, unless a row says otherwise.

| run | commit | nodes, machines | p50; p99, s | to acknowledged, p99 s | cores | promises | core-hours |
|---|---|---|---|--:|--:|---|--:|
| 1 | `229d5bd3` | 10, 2 | 0.22; 0.43 | 0.28 | 0.28 | kept | 1 |
| 2 | `cef52b5f` | 300, 25 | 10.1; 15.5 | 29 | 0.49, all there was | **broken:** 1,880 late blocks, 70 late lifts, 14 false blocks | 27 + 19 |
| 3 | `c2103707` | 300, 50 | not judged | mean 1.0 | 0.43 | **not judged.** Five of 850 polls of a host found stale nodes, and the nodes that were watched gave no 503 in the timed minute | 36 |
| 4 | `c2103707` | 1,000, 200 | 46; 67 | 87 | 0.99 | **broken:** 3,678 late blocks, 20 missing, 29 false, 32 late lifts, 36 disagreements, 331,558 entries never acknowledged | 225 |
| 5 | `6f5b2b7a` | 500, 84 | 1.4; 6.5 | 1.2 | 0.33 | kept | 66 |
| 6 | `c39f9a7f` | 1,000, 167; `outages-and-restart --seconds 360` | 12; 28 | 27 | 0.54 calm, 0.94 at worst | **broken:** 15,289 late blocks, 37 false, 98 late lifts, 4,911 out of date when fresh, 134,112 entries never acknowledged, 3 nodes never `fresh` again | 293 |
| 7 | `c96d9cdc` | 1,000, 200 | 6.5; 11.4 | 3.1 | 0.61 | **broken:** 176 late blocks and 19 late lifts, none seen at a `fresh` node | 211 |
| 8 | `4484fb34` | 12, 3; gap 1.25 s, rate 20, 15 s | 2.4; 3.8 | 2.9 | 0.19 | kept | 0.3 |
| 9 | `8e3b0cac` | 2,000, 170; gap 1.25 s, rate 20 | 37; 52 | 30 | 0.46, all there was | **broken:** 1,271 late blocks, 26 missing, 70 false, 59 late lifts, 3 disagreements, 3 reads that got 503, 113,977 entries never acknowledged | 218 |
| 10 | `8e3b0cac` | 9, 3 of 4; rate 20, 15 s | 2.1; 3.8 | | | kept, in the second of two runs. The first was not judged | 0.7 |
| 11 | `7f1aa480` | 2,000, 227 of 255; gap 1.25 s, rate 20 | 5.3; 7.5 | 2.8 | 0.46 | **broken, narrowly:** 3 lifts of the warm-up took over 10 s, at `stale` nodes | 97 to start, 193 |
| 12 | `7f1aa480` | **3,000,** 250 of 255; gap 1.5 s, rate 10, warm-up 40 s | 32; 44 | 30 | 0.45, all there was | **broken:** 1,255 late blocks, 8 missing, 40 false, 30 late lifts, 100,468 entries never acknowledged | 286 lost, 192 |
| 13 | | 1,000 on the defaults | | | | **not run:** the budget was gone | |
| 14 | `514f5c06` | 10, 2; 20 s | 0.26; 0.39 | 0.29 | 0.29 | kept, at the second try. In the first the copy took itself for out of date, and tried to build | 0.6 |
| 15 | `514f5c06` | 500, 72 | 4.6; 9.7 | 2.7 | 0.69 | **broken:** 7 late blocks and 2 late lifts, at one `stale` node | 58 |
| 16 | `d486afbd` | 500, 60 | 2.7; 4.4 | 2.6 | 0.44 | kept | 43 |
| 17 | `7cd0dd55` | **1,000,** 200 | 2.2; 8.8 | 1.7 | 0.64 | **kept,** narrowly: the slowest block took 9.5 s | 199 |
| 18 | `9f13d3b8` | 100, 10; `outages-and-restart --warmup 40 --seconds 300`, as below too | 1.1; 15.5 | 9.7 | 0.56 at worst | **broken** after the restart of all: 1,732 late blocks, 1 missing, 4 false, 230 lifted, 9 late lifts. Three outages took over 20 s | 1 + 11 |
| 19 | `9f13d3b8` | 100, 10; five restarts | | | | not judged | 12 |
| 20 | `44b542f8` and `4673ba61` | 100, 13 | 0.9; 4.8 | 2.5 | | **broken** only by the time to `fresh`: 20.3 and 25.9 s | 14 |
| 21 | `26f0dbbd` | 500, 64 | 3.4; 33 | 22 | 0.47 calm, 0.89 in a start | **broken:** 5,980 late blocks, 7 missing, 12 false, 540 lifted, 16 late lifts. Three outages took over 20 s | 78 |
| 22 | `9d514ca2` | 100, 13; rate 450, four restarts | | | | not judged | 15 |
| 23 | `8a778073` | 100, 25 | 0.9; 2.1 | 2.3 | 0.25 calm, 1.2 in a start | **broken** by one node, which took 20.9 s to be `fresh` | 28 |

Counted from the 200, no breach of runs 2 and 4 was at a node that said `fresh`. That count is a lower bound: a node that takes over 3 s to give its status counts as not fresh. [Where run 4's time went](where-the-time-goes.md).

Run 3's parts were lost: they were fetched together with every host's files, and exceeded the judge's share of that fetch. The judge's host is now fetched first, and alone. Run 4 was started on run 3's metrics, without its verdict.

From run 5 on, nodes start with [a busy node's profiles](cost-of-a-page.md), which save a fifth of the CPU in the first minutes. From run 16 on that is [the default](trained-start.md).

## What changed between runs 4 and 5

Every cause was work that grows with the square of the mesh, and that the rig's simulated seats never cause. No real run shows one cure alone.

| cause | cure | shown by itself |
|---|---|---|
| A new guest made every node dial every seat | The question takes the relays, `440ed8f9` | `RelayedReceiptsTest`, by links |
| Upkeep polled all seats once a second, and a new guest or a stale spell made every node do so | 200 questions a second at any size, `332ee795` | Not measured |
| Open claims piled up | Claims are paced by their certificates, `5849f714` | In simulation |
| Slow receipts were asked for again, page by page, and stretched the gap | `ca31f338` | In simulation |
| Fast seats went on signing while slow ones drowned | [One gap for a congested mesh](congestion.md) | In simulation |

## Run 6: a thousand nodes with outages

The mesh no longer collapses, and it writes again after the heal. But it does not pass.

| | aim | the earlier design, four nodes to a machine | run 6, six to a machine |
|---|---|---|---|
| p99 before the first fault | 1 s | 7.3 s, in six minutes without a burst | 6.7 to 9.3 s, in 30 s of the burst |
| p99 around the loss of power; the cut | 2 s | 6.1; 9.7 s | 6.9; 24 s |
| All fresh after the power came back | 20 s | 46 s | 52 s |
| after the heal | 20 s | 40 s | 77 s |
| after a wipe | 20 s | 29 to 54 s, or not in time | 158 s, which spans the restart |
| after the restart of all | 20 s | not within 170 s | none in the 87 s of load that were left; then on and off; three not within 2 minutes |
| A calm node: cores, Mbit/s in | 0.35 | 0.81, 31 | 0.54, 18 |

- **CPU was short after each fault.** The core's thread waited for a processor a fifth of the time. The congested gap then rose to over 2 s, the watermark trailed by four or five gaps, and all nodes went `stale` and back.
- **In the cut** every post needs the second path, and nodes read each other's lists for late outcomes at 450 kB/s.
- **A relayed item grew to 6 kB** at times.
- **One machine,** whose host withheld 53% of its CPU, was last for 36% of the blocks.

Counted from the 200, no list was out of date when fresh, and the judge named four late blocks at a `fresh` node. In the three that it printed, the node was `stale` when its driver last asked, 2 to 3 s before the time named, and after the load. The driver went on reading events, and the judge took a node that was no longer asked for fresh. The driver now asks to the end. The fourth was not printed.

[The restart's timeline](restart-of-a-thousand.md). The changes that followed this run have not met outages on real machines.

## Run 9: two thousand crowded nodes

**The mesh started, and was tipped over by the first seconds of load.** Most nodes were `fresh` 35 s after their start, and the last at 80 s. From second 15 of the warm-up nearly all were `stale`, until the load ended. Blocks went on, 9 s late at the median node. Counted from the 200, no breach was at a `fresh` node.

| second of the load | -9 | 1 | 11 | 21 | 51 | 101 | 151 |
|---|--:|--:|--:|--:|--:|--:|--:|
| cores of a node | 0.15 | 0.22 | 0.52 | 0.47 | 0.47 | 0.48 | 0.47 |
| a host's idle share | 60% | 48% | 2% | 4% | 4% | 5% | 5% |
| the congested gap, s | 0 | 0 | 4 | 2.3 | 3.0 | 2.2 | 1.25 |
| the watermark's age, s | 1.8 | 2.4 | 11 | 21 | 15 | 10 | 16 |
| digests of the membership sent, a second | 5 | 1 | 180 | 78 | 4 | 5 | 5 |

These are from 119 nodes on ten hosts. Nodes ran at a niceness of 3, so that the drivers could start on full machines.

- **Forty guests joined in those seconds,** when a node had signed half a page. Each guest made every node index the roster twice and flood a digest on 160 links. The first pages also met code that was not compiled yet. No profile covers those seconds, so their shares are not known.
- **A late node cost more than a prompt one.** It heard only 920 items a second, yet took all its 0.46 core. Ticks took 105 mcore, whatever the gap. Late posts took the second path, and their retries 14 answers of 503 a second.
- **The gap overshot.** Over 1.5 s no mesh is `fresh`, and it swung between 1.25 and 4 s.
- **One host was last for 97% of the blocks.** It withheld 51% of its CPU, the rest was three times as slow as usual, and its nodes had 0.15 core.

## Run 11: two thousand nodes with room

Run 9 again, with a third more CPU for each node and [the cures](#what-changed-between-runs-9-and-11). The 28 machines that were slowest in a test of 5 s were left out. So it does not show what the cures gain by themselves.

**Every block reached every node within 8.1 s, and every post was acknowledged. The run still failed:** three lifts, from seconds 58 to 62 of the warm-up, took over 10 s at `stale` nodes of one host.

- All were `fresh` 34 s after their start, and half after 23 s.
- **The first load still made nearly every node `stale`,** around second 20, and a node took 0.63 core then. This time the mesh came back within 10 s.
- The load is a seventh of the brief's, and the gap three times the default. The stories that the benchmark always tells bring the rate to 25 a second.

## Run 12: three thousand nodes

**3,000 real nodes started and were `fresh`, but did not keep up with the load.** Half were `fresh` after 39 s, and all but ten by 72 s, when the load's start was set. From second 20 of the load every honest node said `stale`, until it ended. Blocks went on: 11 s at the median node, and 32 s at the last. Counted from the 200, no breach was at a `fresh` node, and the audit of the logs found no fault. The missing and false blocks are all of prefixes that are soon lifted, which a late node skips or shows too late.

| second of the load | -5 | 5 | 15 | 25 | 45 | 85 | 105 | 135 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| cores of a node | 0.16 | 0.34 | 0.47 | 0.44 | 0.42 | 0.42 | 0.43 | 0.44 |
| a host's idle share | 60% | 28% | 4% | 5% | 6% | 7% | 6% | 6% |
| the congested gap, s | 0 | 1.5 | 4 | 2.6 | 2.6 | 1.9 | 1.5 | 1.5 |
| the watermark's age, s | 2.0 | 5.6 | 15 | 25 | 32 | 19 | 13 | 4.9 |
| links | 195 | 234 | 272 | 284 | 253 | 249 | 247 | 217 |

These are from the nodes of ten hosts. The load ends at second 102, and the rate comes to 18 a second.

**The cause is CPU.** A node had 0.45 core. Run 11's node took that much for 1,580 items a second, and 3,000 seats sign 2,000 at the longest gap that can stay `fresh`. So I expected it to be a fifth short, and started it to learn whether a late mesh now levels off or collapses. It does not collapse as run 4 did, but it breaks promise 2 everywhere. [Where its time went](where-the-time-goes.md#two-and-three-thousand-nodes-7f1aa480).

**I lost 286 core-hours, and run 13 with them.** The first try needed all 255 machines, and they never all reported that they were ready. Why is not known. My script then waited for eight minutes, where it should have given up in seconds. What was left held only one run, with a warm-up of 40 s in place of 100. So its timed minute has more cold code than run 11's.

**No outage was played above one machine after run 6,** and no run of this code on the defaults had over 100 nodes.

## Run 15: five hundred nodes after the fixes

**The fixes had doubled a node's cost, and no test had shown it.** From second 60 of the load, a third of a node's CPU went to single confirmers' opinions. That work grows with the confirmers of a prefix and with the node's age, so small and short runs hide it. [The table](where-the-time-goes.md#five-hundred-nodes-after-the-fixes-514f5c06).

- The syncs before votes cost nothing that could be seen: the median node endorsed a claim 2 ms after it heard it.
- Half of the machines were `fresh` 15 s after their start, and the last after 32 s.
- 1% of the posts got a 503 at first, over half of them at one busy node of the slowest machine. All were acknowledged in the end.
- In the first 20 s of load the compilers took 258 mcore of 577, in spite of the trained profiles.

Six nodes had a profiler. No machine was left out.

## Runs 16 and 17: after the speed work

Both had the default settings, and no machine was left out. Neither had an outage.

**Run 16 repeats run 15,** with the same seed, on fewer and slower machines: 16% of their CPU was withheld, against 9%.

| | run 15 | run 16 |
|---|---|---|
| p50; p99 at the last node, s | 4.6; 9.7 | 2.7; 4.4 |
| at 99% of the nodes | 2.2; 4.4 | 2.1; 2.9 |
| at the median node | 1.5; 2.7 | 1.2; 1.9 |
| Cores of the mean node | 0.69 | 0.44 |
| of which scoring, in mcore | 204 | 13 |
| The slowest machine's certificate came after the median node's by, s | 3.4 | 1.4 |

Many changes came between them, so this shows none alone. Their own pages do: [a late node](certificates-ahead.md), [chores](chores.md), [an item](cost-of-an-item.md), [an aged node](aged-node.md), [the profiles](trained-start.md) and [a start](slow-start.md).

**Run 17 is the first of over 500 nodes to pass.** All were `fresh` 20 s after their start, and nine machines in ten after 15. One node said `stale` under load, for about a second. [Where its time went](where-the-time-goes.md#a-thousand-nodes-after-the-speed-work-7cd0dd55).

Starting its 200 machines took 69 of its 199 core-hours, and the 52 s of waiting and auditing after the load took 23.

## Runs 18 to 23: outages again

From run 18 on the judge [excuses a node for 20 s](bugs/judge-assumes-fresh.md), and not for two minutes. Runs 19 to 22 were of builds that also printed each step of a start. No run lost an entry, or left one unacknowledged.

| until all are `fresh`, s | promised | run 18: 100, 0.8 core each | run 20: 100, 1 core | run 21: 500, 1 core | run 23: 100, 2 cores |
|---|--:|--:|--:|--:|--:|
| a site has its power back | 20 | 24.0 | 20.3 | 35.2 | 10.5 |
| a cut of 30% is healed | 10 | 16.3 | 8.8 | 16.9 | 5.2 |
| a wiped node starts | 20 | 36.4 | 6.5 | 17 for half, and one not before the restart of all | 6.0 |
| all start | 20 | 36.3 | 25.9 | 46 for most, and 100 for the last | 15 for half, and 20.9 for the last |

- **Run 18's cut and wipe were not short of CPU.** The history came in small batches, and a node's own log waited behind all other gaps. `4673ba61` cures both. Run 20 also had a quarter more CPU, so it shows no cure alone.
- **A start is.** [Its steps, and what was tried](restart-of-all.md).
- **Run 23's last two nodes shared a machine,** on which every node was slow to listen. Why they then took 3 s longer than its others is not traced.
- **Run 21's heal made the larger side `stale` too,** for some seconds.
- Counted from the 200, runs 18 and 20 had no breach at a `fresh` node. Run 21 had 632. Of those, 625 late blocks and 5 late lifts were at three wiped nodes, for under half a second each, while their streams still sent their state again. Their lists were right. One in eight of those blocks was traced. The other two were real: a heal showed two cleared blocks for up to 0.6 s.
- The missing and false blocks of run 18 go once the retried clears count from their 200, but for one lift that was 2 s old at the kill and came back at `stale` nodes.

## What changed between runs 9 and 11

| cause | cure | shown by itself |
|---|---|---|
| Each guest made every node index the roster twice, and flood a digest | `2cfba053` | No. Among 3,000 with 60 guests a node still sent 142 digests a second, for 10 s |
| A ballot recounted every seat twice a tick | `153501e7` | It was 15 mcore in run 9's profile |
| Ticks cost the same however late a node was | [Rests between chores](cost-among-3000.md), and [a late node's turn](votes-first.md) | No. Ticks took 62 mcore in run 12, and 105 in run 9 |
| A late node signed a heartbeat beside each page | `a6c05fa4` | In simulation |
| Links were closed and dialled again | [Keeping them](outages-of-a-large-mesh.md) | No |

## A hundred nodes on one machine

`bench burst --nodes 100` on 32 idle cores, the two commits in turn. Every promise was kept.

| | `44783acd` | `0ee15aed` |
|---|---|---|
| p99, s | 5.4; 8.0; 4.8 | 5.1; 4.8; 4.7 |
| p50, s | 2.0; 3.4; 1.5 | 2.7; 2.5; 2.5 |
| Cores of the mean node | 0.29; 0.29; 0.26 | 0.22; 0.21; 0.21 |
| MiB | 595; 603; 577 | 518; 504; 500 |
| Mbit/s in | 5.5; 5.6; 5.6 | 3.6; 3.1; 3.1 |
| Idle | 13%; 16%; 14% | 29%; 28%; 31% |

**No gain in time is shown, and the aim of 1 s is missed.** A quarter of the CPU is saved, but a longer congested gap may be part of that. The rule for that gap changed afterwards.
