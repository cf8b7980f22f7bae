# Starting a whole mesh on too little CPU

*Status: deleted design. Subject: overload.*

## The problem

210 real nodes on 10 cores never came up, and 40 on 8 cores took 33 s to block. Both are reproduced on 4 cores:

    taskset -c 0-3 ./repmesh cluster up DIR --nodes 85 --sites 6
    taskset -c 0-3 ./repmesh bench burst --nodes 24 --seconds 40 --warmup 20 --json

Each figure on this page is from one run. They are of real processes unless they say otherwise.

## What was wrong

| cause | how we knew | change |
|---|---|---|
| **The compilers took half of each node's CPU,** and meanwhile the node ran code that gathers profiles | CPU by thread | While the optimising compiler has work, only the hottest methods gather a profile (`node.flags`) |
| Queueing was capped at 500 ms, and learned only from drafts that got through. Late drafts got stand-ins, and then a copy to the whole sample, again and again | Messages by kind | It follows an overload up to 2 s, and the probes measure it too. Pages, heartbeats, bundles, swaps, polls and patience stretch with it, and a repeat over a live link waits longer each time |
| A late node hurried its lane, although its peers were as late | From reading | It hurries only while members are ahead of it |
| A turn read drafts for 5 ms of wall time, which passed whenever the thread woke the disk's | Thread dumps | Slices count CPU time, for up to 32 frames |
| A handshake's 8 s ran out in the node's own queue, and it was paid for all the same | The run of 210. Among 85, links were seldom made twice | Only the wait for the peer counts. A slow peer gets 16, 32 and 64 s. Steps of a closed link are skipped |

## Under load

24 nodes on 4 cores, at 150 verdicts a second each. That is 0.16 core a node, from cold.

| | p50, s | p99, s | promises |
|---|---|---|---|
| `d4c0b8cf` | 57 | 76 | **broken** |
| timers stretch | 14 | 41 | **broken** |
| and slices in CPU time | 11 | 25 | **broken** |
| and the quick compiler only | 0.35 | 1.0 | kept |
| or profiles only for the hottest (**chosen**), 30 s timed | 1.0 | 3.4 | kept |
| the same as it landed, 40 s timed, with a script reading some nodes' metrics | 1.3 | 11.7 | **broken**: 114 blocks of 2,371 and 4 lifts were late, the worst by 4 s |

So 0.16 core is still on the edge. 20 nodes, at the 0.2 core of the run of 40, kept every promise with the stretched timers alone: p99 5.8 s, and 8.0 s at most. As it landed, their p99 was 1.2 s and the most 1.5 s, with every promise kept.
44 nodes at 20 verdicts a second have 0.08 core each, and **broke** promise 2: 65 blocks of 1,224 and 10 lifts were late, the worst block after 14.8 s. No block was missing or false.

The quick compiler alone wins here, and is the better choice for a small mesh on a crowded machine (`-XX:TieredStopAtLevel=1`).
It is not the default, since [its code costs about 40% more](overload.md#compiler-flags) for good. What the chosen flags cost a warm node of 3,000 has not been measured.

## Messages by kind

85 idle nodes on 4 cores have 0.047 core each, and take 70 s to listen. Before, none of the 11 that were watched was fresh 125 s after that, when the run was stopped. **Now all 85 were fresh 222 s after the launch.**

Messages that a node sends in a second, from `repmesh_messages_sent_total`: the mean of 5 to 11 nodes over about 15 s. *Before* has only the changes to handshakes.

| | 85, stale, before | 85, stale | 85, fresh and idle | 24, loaded |
|---|---|---|---|---|
| Probe, Echo | 111 | 45 | 61 | 45 |
| AskChanges, Changes | 44 | 35 | 63 | 45 |
| AskSummary, NodeSummary | 14 | 17 | 14 | 3 |
| AskLastPage, LastPage | 30 | 42 | 9 | 3 |
| Hold, Held | 40 | 19 | 44 | 19 |
| DraftCopy | 56 | 3 | 0 | 0 |
| Seal, Kept, Lack, Keep | 12 | 26 | 58 | 23 |
| Relay, Heads, Pull, Pulled | 12 | 9 | 34 | 8 |
| the rest | 3 | 2 | 13 | 9 |
| all | 322 | 198 | 296 | 155 |
| dropped unread | 60 | 1 | 2 | 0 |

All four are short of CPU, so they send what they can afford. On `d4c0b8cf` a node that had been stale for two minutes sent 380 to 440, and dropped 100.

## Whom a starting node dials

A recovery needed 70% of all seats, so each node dialled every one. So did the census and the count of silent seats while the others were still
starting, and repair for each log that it had not yet heard.

| option | why, or why not |
|---|---|
| Resume TLS sessions | A cold start has none. Not built |
| Ask a new private sample where the log ends | The copies of a draft on stand-ins, and the keepers, are at the sample of an earlier life. Two samples of 128 in 3,000 share about 5 seats |
| **Draw the sample from the key and the seats** | A wiped node can name it. The keepers are its first members |

A page on stand-ins is sealed only once a quarter of that sample has it, besides the 45% of the sample that is probed, which is mostly the same one.
A recovery then takes eight ninths of the sample in place of 70% of the seats, and its witnesses as before. With no liars the two always meet. With liars, all honest holders
must be in the silent ninth. If the honest part of the island is under 30% of the mesh, the old count was misled too. If it is more, the odds are under 2 in ten million
(arithmetic). The share was 80% at first, which left 1 in 240. The model does not cover this. After a change of roster the earlier sample is unknown, so **a node that has not sealed under the present roster, or has lost its disk since any change, still asks every seat.**

Everything else that would dial every seat first waits as long as that takes: 10 ms for each seat beyond the sample, or 29 s at 3,000. Nothing widens while the sample
is still coming up, for twice that at the most. The price is that a node which starts with over a ninth of its sample away writes that much later (3 nodes in 10 if a tenth of the mesh is away), and that a large mesh
in which most seats are up but cannot write is stale for that long.

Simulated, 1,000 seats that start within 10 s:

| | links of a node at 10 s, mean and most |
|---|---|
| `d4c0b8cf` | 994, 998 |
| now | 291, 353; and 320, 363 at 14 s |

All could write by 12 s. The run was stopped at 14 s for its cost, before any node was fresh. At 3,000 (arithmetic) a node holds about 500: 74 cellmates, 40 witnesses and 40 authors,
128 of its sample and as many that have it in theirs, and some 35 partners of swaps, old and new.

A wiped node's repair still asks the witnesses of each of its 40 logs, about 1,200 seats, and may ask all for the age of the mesh. When a site dies, each node asks the witnesses of the dead logs that it holds.

## Wrong guesses

- That handshakes were the cost. The two threads that do them took 0.2 s of a node's first 5.
- That a lower priority for the compilers would help. The node then ran in the interpreter, and 85 were no nearer to fresh after two minutes.
- That one measure of queueing would do. In a large outage drafts are slow as well, and a survivor was late to widen its samples (`--profile scaled`, seed 7). Questions now go by the probes alone.
