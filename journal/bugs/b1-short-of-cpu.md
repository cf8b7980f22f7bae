# B1: a mesh that is short of CPU

**Found by** the outside checks of `237feff`.

**Much less, and still open.** Its causes were sought in small meshes, in two passes. The run that showed it has not been repeated.

## How it showed

320 real nodes at a tenth of a core each lacked blocks for up to 19 minutes, did not settle when their load ended, and could not read half the logs.
Forty scaled nodes on one core did the same. Their counters, and those of a simulated mesh with slow links, gave the causes.
A profile of 33 samples showed no hot spot: an idle mesh is busy with heartbeats and with questions about its own slowness.

## Causes, and what was done

Why blocks were missing. The tests are in `OverloadedMeshTest`.

| cause | now |
|---|---|
| A late node kept its tally up to 30 s of lag, but lost it at any moment of doubt, and could begin again only under 5 s. In the end too few tallied for the lane to attest anything | Among peers as late as itself it begins at up to 22 s, once it has been in touch for 10 s and has all their pages |
| A node that had started showed no pooled block until it was fresh or tallied. One was 7 s behind by the lane, and showed none for over two minutes | A stale node shows them once it has read its peers. One that has held them for 10 s stops saying `syncing` |
| It asked the lane only after it had read its vault back, at one log in five late turns | The lane waits 10 s for that. `fresh` still waits for all of it |
| A lane of 320 asks each member every 10 s, and took 10 s of silence to mean that its peers might be ahead | It allows for its own period (`LaneSampleTest`) |

How slowness made work. The tests are in `SlowCustodyTest`, `LaneSampleTest`, `ProbesTest`, `SamplePollTest` and `SilentSeatsTest`.

| cause | now |
|---|---|
| A witness that took over 1 s to answer a spot check had "lost the page". It got a stand-in for 10 minutes, which fetched the whole log. After 150 s of slow links a simulated node witnessed 23 pages a second for 13 | No check is made, and silence is not blamed, while drafts or probes queue for 300 ms |
| Fetches and inventories timed out after 1 s. Late answers were thrown away, and then every seat was asked | Both stretch with queueing, up to 5 s. A read that most drop in an overload is not put to every seat |
| A late log was taken for silent, and had an inventory | It gets as long as the slower peers take |
| Every seat with late pages was asked for its last page each second. A census and a poll for summaries were repeated as often as in a mesh at ease | Each waits twice the queueing delay longer |
| A member of the lane that took over 2 s was asked again, and then at once for more, whatever the lane's period. Late nodes hurried each other, at 166 questions a second | The period holds for slow members too. While most say that they are late, it is at least twice the queueing delay |
| A sample that was slow was drawn again, as if it were dead | Not while most of it has links and the mesh queues |

## Measured

Real processes, one run each: the checker of `lab/promises` with the options of `large`, but 40 scaled nodes (`--load 8 --cells 2`), and lifts and a killed site as the only faults.
Once they were up, the nodes were held to one core, which is a quarter of what `large` gives each. Other fixes came in between the two builds, and the second lacked the rule for reads.

| | before | after |
|---|---|---|
| due blocks that were late or missing | 96 of 807, for up to 428 s | 0 of 812 |
| due lifts that were late | 332 of 589 | 292 of 450, for up to 82 s |
| fresh nodes that differed | twice, for 21 s | never |
| logs that could not be read through another node, 24 at a time | 40 of 40 | 36 of 40 |
| posts that were not acknowledged | 2,194 of 5,593 | 1,555 of 4,036 |
| restarted nodes that did not say `repaired` | 12 of 12 | 12 of 12 |
| messages a second at a node, under load and before the kill | 126 to 138 | 86 to 89 |

Neither mesh had all its nodes fresh 100 s after the faults. No block and no lift was false in either.

The same on two cores, with `7a3084f8` before and `412733a8` after, which differ only in these changes. Both kept every block and lift, and both kept the cores full when idle.

| | before | after |
|---|---|---|
| logs that could not be read through another node, 24 at a time | 25 of 40 | 12 of 40 |
| posts that were not acknowledged | 7 of 2,687 | 0 of 2,633 |
| times that a connected node was stale too long | 91, for up to 5.5 s | 32, for up to 6.7 s |
| from the audit's start until all were repaired and the reads began | 122 s | 63 s |

## Cost

No format changes. In an overloaded mesh a witness that withholds old pages is found only afterwards, a dead peer holds up a fetch for up to 5 s,
the lane may be 4 s slower, and seats that cannot write are heard every 5 s. A node that has started may say `stale` where it said `syncing`.
A tally may begin on evidence that is 22 s old. It lifts nothing then, and its answers are marked stale.

## The second pass

A profile of real nodes is flat: TLS, sockets and turns, in proportion to the messages. So the simulator can now charge a node for each message (`SimulatedCpu`).
With 64 seats and 14% too little CPU it showed the same as the real mesh: no node was fresh 70 s after the load, and restarted nodes never caught up. Counting messages by their callers gave these causes.

| cause | now | test |
|---|---|---|
| **One page left with a stand-in, or with a keeper beyond the usual, made it fetch the log's next 256 pages,** one by one and with inventories. Its list of kept pages reaches that far ahead. That was a sixth of all messages, for minutes after the load | It goes beyond its last page only after a start | `ShortOfCpuTest` |
| Questions slowed only by the delay itself, so they kept the queues full. And only answers showed the delay: with none, it read 0, and probes went out every second | A node whose own ticks are late, in a mesh that queues, **backs off** by up to 4 s: probes, the lane, swaps, bundles, polls, inventories, fetches and repeats. Open probes count. Slow links alone change nothing, and under 100 seats it is less | the same |
| Late probes set off two censuses, each of twice the sample | They share their probes with the sample. The wide one, which serves only to say `fresh`, rests while the news is 8 s old | the same |
| A poll with no answer for 8 s began anew, and its answers were thrown away. After 10 s a node was out of touch. One with a backlog never finished catching up | Both stretch with round trips that stay long, and with the node's own shortage. One pause raises neither | `OverloadedMeshTest` |
| Each late node put drafts, seals and fetches off for the lane, on seven turns in eight, and gave up its tally if a tick was 2 s late | Not while most of its sample say that they are late too | only real processes show it |
| **A mesh over 8 s late lifted nothing** | It lifts once all but a harmless few seats have answered for themselves, and their logs are here to beyond the clears. That rests on no holder and no timer | `OverloadedMeshTest` |
| **Liars could turn the spot checks off,** by holding up the receipts that an author's drafts needed | Only slow probes, or the node's own shortage, excuse silence | `SlowCustodyTest` |

Real processes, one run each, on a machine that had other work: 48 scaled nodes (`--load 6 --cells 3`) with the options of `large`, held to two cores once they were up, with lifts and a killed site.

| | `7c3ba752` | a draft, without the longer fetches | later, with others' fixes too |
|---|---|---|---|
| due lifts that were late, all in `stale` answers | 13 of 580, up to 15 s | 0 | 3 of 576, up to 12 s |
| posts that got 503 | 198 of 4,278 | 3 of 3,987 | 37 of 4,016 |
| seconds to an acknowledgement, median | 3.0 | 1.7 | 2.0 |
| times that a connected node was stale too long | 338, up to 24 s | 69, up to 10 s | 106, up to 18 s |
| restarted nodes that did not say `repaired` | 4 of 8 | 0 | 1 |
| logs that could not be read through another node, 24 at a time | 23 of 48 | 24 | 0 |
| false lifts | 0 | **one prefix, at 7 nodes, for up to 1.4 s** | 0 |

A node sent 166 to 179 messages a second before, and 114 to 122 in the draft. The cores stayed full in all three.
From reading, the false lift was [T1](t1-topped-up-clears.md)'s: witnesses answered for a log whose own answer was late at those nodes. The backoff makes news later, and so may have made that likelier.
The last run had [watched reads](s7-hung-disk.md) patched out, since with them the mesh fell minutes behind. With their fix it did not, in a run that was stopped before it was judged.

Forty nodes on one core were late both before and with a draft, in stale answers only, and most of their reads failed.

Simulated, once, with no run from before to compare: 320 standard seats with CPU for about three in four of their messages at ease, and a site of 26 killed for 20 s.
Nearly all were stale for a moment at first. Then nearly all were fresh, a block and a lift reached all, and 24 reads at once passed. A minute after the load all were fresh, but 24 still lacked their evidence.

It costs no format. While a node backs off, a withheld page, a dead witness and a lone decision are each noticed 1 to 3 s later, and repair polls 16 s later.
It counts as in touch for up to 26 s without answers, where it was 10. `fresh` does not go by that. A node that is short of CPU, for whatever reason, makes no spot checks.

## What is left

- **320 real nodes have not been run again,** and nothing here shows that they fit in a tenth of a core.
- `bench burst --nodes 44 --seed 11 --seconds 30 --warmup 35` on 8 cores, near `9704369d`: in two runs most blocks were over 10 s late, 17 and 8 were missing, and 5 and 4 counted as false.
  The judge's examples of those are true blocks that were later cleared, so they presumably came after their lift was due. That was not traced, and it is not known what the nodes said of their freshness.
- **There is a floor.** Pages, and the probes that `fresh` needs, are about half of the messages of a mesh at ease. With less CPU than that, blocks are late and posts get 503. `ShortOfCpuTest` has a marked test.
  Keep-alives do not back off, and a node of 320 has over 200 links.
- **Reads.** Each holder sends whole pages, so many reads at once are a load of their own, and they pass only while that fits in their 15 s. To try: pages from one holder, and hashes from the rest.
- **Lifts** in a mesh over 8 s late need four seats in five to tally.
- A node that restarts in a busy mesh is fresh by the lane in under a minute, but takes two or three to have its evidence.
- Nodes that have CPU to spare do not back off for those that have none.
- Forty real nodes once had 22 of 13,228 blocks up to 1.8 s late, after cuts, kills and old disks. That run was not repeated or traced.
