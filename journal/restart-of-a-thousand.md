# A restart of 1,000 nodes

*Status: partly replaced by [slow-start](slow-start.md). Subject: overload.*

## The problem

1,000 real nodes at `c39f9a7f`, six to a machine of 8 cores, were all killed under load and started 5 s later. The first was `fresh` after 89 s, and most after 92. The aim is 20.

## The timeline

It is from all nodes' logs, and the metrics of 74. Those are 10 s apart, so the rows between the first and the last are that rough.

| seconds | what the nodes waited for | seen |
|---|---|---|
| 0 to 8 | The JVM, the history and the evidence | Half listened at 9 s, 90% at 12, the last at 22. A node had used 16 s of CPU by second 15 |
| 8 to 35 | **The time** | 2,500 probes and 1,250 echoes a second, up to 640 links, and a wait of 0.6 s for the core's thread. At second 25 a node had heard one seat at most |
| 25 to 45 | Run keys, certificates, the replay and the logs' ends, side by side | All seats were heard at about 45. A node asked for some 20 certificates of 0.5 MB, and replayed 16,000 pages |
| 35 to 55 | The refill and the first sweep | The refill yields to the replay and the history. Claims began between 45 and 55 |
| 55 to 75 | The first watermark | At second 75 it was 17 s old. The congested gap was 2.25 s, and repair and pulls each sent over 1 MB/s |
| 75 to 92 | A watermark under 9.5 s old | 17.4, 13.8 and 10.2 s, at the same gap. Nodes then turned `fresh` and `stale` by turns, as before the restart |

## Learning the time

With no keepers, a node needs answers from most seats twice. One through a relay is signed, and counts only within 2 s. Three things made a storm of that.

- **Walks.** A node also asks unlinked seats through random neighbours, for partial cuts. Each answer added four such questions, and that included answers through a cell's relay. So every seat was also asked twice a second, over up to eight hops.
- **Dials.** Each round dialled eight seats of every cell with no link. At first that is every cell. The rule that dials all seats was not the cause: among 1,000 it begins after 40 s.
- **A fixed pace.** Once a round takes more CPU than its period, every answer is late, for good.

A throwaway simulation ran the real `MeshClock` of each seat and nothing else. A signature cost 0.2 ms, a check 0.4, a frame 0.14 and a handshake 10, times a factor. These are guesses for a cold JVM.
Nodes start at about second 4, and 6% between 9 and 18. The table has the second at which 90% knew the time, and in brackets a node's links. Each cell is one run of one seed, with no liars.

| | 1,000 seats | 1,000, factor 2.5 | 400, factor 2 |
|---|--:|--:|--:|
| Before | **1 node by 30** (134) | not run | 16.1 (207) |
| Walks skip the seats that a cell reaches, and grow only by their own answers | 10.8 (124) | not run | 15.5 (204) |
| And dials grow with the wait, from none | not run | none by 45 | not run |
| And 500 questions a second, not 1,000 | 11.6 (81) | none by 45 | 10.6 (51) |
| And a round is put off for as long as frames have waited | **12.2** (82) | **16.9** (87) | not run |

The last two changes cost 1.4 s where the CPU is enough. A lone node that must ask all seats twice waits 1 ms a seat longer. What counts as an answer, and how many it takes, is unchanged.

**Wrong guess:** that half the pace would do for slow machines. It only moves the point at which all answers are late.

## What is left

**No real nodes have run this, and it cannot reach the 20 s.** It takes at most about 20 s off the 92.

- **The chain to the first recent watermark took 37 s.** It is several gaps long, and a cold mesh asks for [the longest gap](congestion.md), which fades by 0.1 s a second.
- Repair sent 240 kB/s while nobody knew the time, and 1.3 MB/s before anyone was `fresh`.
- The replay waits for the time, and the refill for the replay and the history. [The evidence's page](evidence-cost.md#a-start) has ideas.
- One signature could answer all the probes of a tick. That changes a message.
- 100 messages a second were dropped from second 35 to 65, and up to 11 dials a second failed. The closing of the surplus links is a guess at why.

## A burst of questions cannot work among 3,000

By the metrics above an answer costs a cold mesh about 1 ms in all. So a round among 3,000 takes each node 3 s of CPU, and over 10 s on a crowded machine. It was sent in one tick, and an answer counts within 2 s.
The putting off of rounds did not help there: it went by the frames that wait, and urgent frames, as these are, do not show in that backlog.

| now | why |
|---|---|
| A round goes 64 seats a tick, within a window of 128 to 512 open questions | The wait for an answer is bounded by the window, and not by the mesh |
| It goes cell by cell, and ends once the time is known | Questions share packets. Nodes used to go on asking for up to 10 s |
| Walks grow only by what they bring beyond the cells | A walk of eight hops finds a third of 3,000 seats, and each answer added four walks |
| A node without a proof asks a random seat once in 2 s, after its first 2 s | It dialled one in every tick: 19 links a second in the first start of those 1,000 |
| A large mesh asks one peer a tick for its roster and proof, not four | Each of the 1,000 was sent some 26 copies of 110 kB |

The real `MeshClock` of 1,000 seats ran in a throwaway model, at five times these costs: 0.07 ms a frame each way, 0.15 a signature, 0.3 a check and 3 a handshake. One run each.
Before, no node knew the time at second 28, after 9,700 signed answers sent or relayed. With `3aa6fa24`, 95% knew it at second 14, after 3,500. The changes were not measured apart, and a model of 3,000 did not fit in memory.

**On real machines,** 2,000 nodes with half a core each had the time 15 to 30 s after their first start, and were `fresh` after 35 to 80 s.
