# B1: a mesh that is short of CPU

**Still open.** Its causes were sought in a small mesh. The run that showed it has not been repeated.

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

## What is left

- **320 nodes have not been run again,** and nothing here shows that they fit in a tenth of a core.
- **Lifts.** A mesh that is over 8 s late lifts nothing, and each such moment starts its rounds of telling anew.
- **Reads.** Each asks all witnesses and the whole sample for whole pages, and busy nodes drop such requests. Many at once still end in 503.
- **A mesh whose round trips take 12 s blocks nothing,** and **a node whose turns are 7 s apart** is out of touch, so after 30 s it stops asking the lane.
  `OverloadedMeshTest` has a marked test for each.
- **An idle mesh costs as much as a lightly loaded one,** since heartbeats and questions are most of both. Forty idle nodes still fill two cores.
- Nodes said `stale` for up to 6.7 s just after a site was killed. That was not traced, and the slower census and lane may have a part in it.
- A witness that is slower than most still gets a stand-in for 10 s at a time.
- Of the [four steps](late-mesh.md#measured), none was taken.
