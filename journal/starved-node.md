# A node with a twentieth of a core

*Status: deleted design. Subject: overload.*

## The problem

The decision lane was meant to keep promise 2 for a node that cannot follow the evidence. Held to 0.05 core in the rig, the node showed almost nothing until it was let go.
The lane was cheap, about 5 ms of CPU a second. It was not served first.

## How we knew

Rig, 14 cores of a shared machine. `perf` watched the node from outside, since a profiler inside would spend the node's share. A print once a second gave the CPU time of each part of a turn.

Of the 50 ms that the process gets each second, **the core thread got 8 to 16.** The compilers took up to a third, the API a seventh, the collector a tenth. Up to a quarter went to idle threads that the rig's signals wake, which a cgroup would not.
So a turn of 70 ms took 3 to 8 s, and one took 19.

| in a turn | change |
|---|---|
| 450 sockets were read, most for a keep-alive | While turns are late, only the sample's links are read each time (`PausedLinks`) |
| Every periodic job was due, since turns were seconds apart | They run a slice at a time, after the lane, and four late ticks in five skip them (`Chores`). Frames that can wait, and new connections, get one late turn in eight |
| Unread logs looked silent. The node asked every seat about them, read its vault to speak for them (166 ms in one step), and polled heads to catch up | None of that while it is starved and its peers are current |
| Echoes were over 6 s old, so it was out of touch and **stopped asking the lane** | It goes on asking until it has been away for 30 s |
| A large answer was read 8 KiB a turn, and then waited behind a keep-alive | The sample's links are read in full |
| Sockets were read just before the answers came, so a round took two turns | A late turn rests 80 ms after its writes |
| An attested lift waited for accusers whom the node could not hear | A tally that the lane has overtaken is given up, and its waiting lifts are taken |
| `GET /v1/reporters`, every 5 s, took a sixth of the share | A starved node gives the same answer again, for up to 30 s |
| New branches threw compiled code away | `-XX:PerMethodTrapLimit=0`. In one pair of runs side by side it cost 7% more CPU when not starved |

## Measured

    ./repmesh bench rig --nodes 3000 --seconds 100 --warmup 60 --throttle-at 30

Rig, 14 cores of a shared machine, one run each, on the way to this change. Times are of what was decided during the throttle.

| seats | build | blocks p50, max, s | lifts max, s | |
|---|---|---|---|---|
| 3,000 | before | | | broken: p99 35 s, 1,455 blocks late and 8 missing |
| 3,000 | most of the table | 4.0, 8.0 | 9.6 | kept; whole again 88 s after, with 4 minutes of news. Its seats closed no links |
| 3,000 | all of it, and the rig's seats close silent links | 1.7, 4.9 | 7.1 | kept, and fresh throughout; whole again 33 s after |
| 1,000 | the same, three runs | 1.6, 5.5 | 7.2 | kept in one. **Two collapsed,** beside other rigs on the same cores |
| 1,000 | and with patience for readers | 2.4, 6.8 | 9.3 | kept |
| 3,000 | as it landed, `--seconds 70 --warmup 40 --throttle-at 20 --throttle-for 45` | 1.5, 3.7 | 6.6 | kept; whole again 16 s after |

A lift takes 3.5 s in any node, so it has the least room. **The margin is thin.** The worst turn is the one in which some 300 other peers close their links.

## The rig was too kind

Its seats did not close a link that was silent for 4 s, as real ones do. Once they did, one turn of over 4 s cost the node its whole sample, and it could not afford the handshakes to get it back.

| option | why, or why not |
|---|---|
| A longer limit for all links | A dead source would be noticed later everywhere. Not built |
| Dial the lane's members first | 32 handshakes are still 5 s. Not built |
| **16 s for a peer that asks this node, and is not asked by it** | The patient end does not depend on the link. Small meshes are as before |

## Wrong guesses

- That a starved node may simply leave the evidence alone. A mesh in which all are starved then never comes up, as a test with a skewed clock showed. So it does that only while its lane is current.
- That the blocks which were [missing after a wipe](second-core.md#the-runs-that-broke-a-promise) were the node's fault.
