# A busy mesh must not make itself busier

*Status: deleted design. Subject: overload.*

## The problem

The first runs of 100 nodes on 32 cores did not merely slow down. They collapsed, to a median of 48 s,
and sent 16 Mbit/s a node instead of 6. Every way of routing around a fault had taken slowness for a
fault, and answered it with more work.

Profiles (flight recordings of one node, and CPU time by thread) showed these loops and one fixed cost.

| cause | evidence | change |
|---|---|---|
| The optimising compiler | 0.10 core a node for over a minute, more than the node's own thread | Less inlining: about 3 CPU-seconds in all instead of over 11 |
| Once pages were 2 s late, every node won every lottery to call a block | Notices were 35% of the core thread | The lottery stretches with the age of pages |
| A witness that was 400 ms late got a stand-in | A node witnessed 29% of all pages instead of 16% | The patience stretches with queueing |
| One late page moved a subscription to whoever had it, so pages took chains of detours | 2,294 detours at one node in 80 s; 17% of pages pulled | Three late pages in a row, and then the next in line in the same cell |
| The pace ignored load | 1,500 pages a second or more, whatever the machine could bear | The gap is at least six times the queueing delay |
| A node behind with its own reading pulled what was already in its sockets | Rig, 3,000 seats, on a machine with 41 us seals: 70 Mbit/s in, and 9,893 of 10,339 blocks missing | It does not pull while three pages in four arrive late, unless the log is silent for longer still |
| One node left behind makes every seat second a block, and each second cost a filing and a review | 300 real nodes on saturated machines: notices were 60% of the core thread, verdicts 4%. The run was stopped | A second that tells a node nothing new is dropped at once, and a node waits 2 s before it asks. The traffic remains, and liars can still cause it |

*Queueing* is how much longer than at its best a draft takes to reach a majority. A minority of
witnesses cannot raise it.

## Measured

Real processes: 100 nodes over eight 8-core machines, `burst`, 50 s of warm-up and 30 s timed, one run
each. The first is hurry with an idle gap of 67 ms and none of the changes to patience, detours and
pace; the second is `5d7e2b0`, with them and an idle gap of 250 ms.

| | p50, ms | p99, ms | maximum, ms | cores, mean | Mbit/s in, mean | pages pulled |
|---|---|---|---|---|---|---|
| before | 560 | 2,768 | 3,585 | 0.40 | 7.5 | 17% |
| after | 31 | 126 | 180 | 0.29 | 3.7 | 0.4% |

## Compiler flags

Real processes, 25 nodes on each of four 8-core machines, one choice on each, in the same run. All four
were saturated, so these show where the time went and not what it would take. Cores a node, over the
first 48 s of load:

| | compilers | core thread |
|---|---|---|
| default (an earlier run) | 0.11 | 0.08 |
| the quick compiler only | 0.01 | 0.17 |
| less inlining (**chosen**) | 0.05 | 0.12 |
| less inlining, and ten times the thresholds | 0.04 | 0.14 |
| less inlining, and only for the pool and the ciphers | 0.04 | 0.14 |

## Wrong guesses

- That a faster idle pace would be faster. On a shared machine it was the cause of the tail.
- That following a page from whoever had it first could only help. Each detour adds a hop, and under
  load every node is late now and then.

## A slow minority

The changes above slow the *mesh* when most nodes are busy. On 300 real nodes a few machines were slower
than the rest, fell minutes behind, and said `fresh`.

| option | why, or why not |
|---|---|
| Let slow nodes ask the mesh to slow down | Nobody can tell a slow minority from liars, who would then set the p99. Not built |
| Drop the work of a witness when behind | Its cell then has to find those logs by pulling, which is more work. Not built |
| **Say `stale` when 7 s behind** (`Arrears`) | It mends the wrong answer, and nothing else. A cut differs in that no newer page comes at all, and still has its 30 s |
| **Make a page cheaper the further behind the node is** (`Arrivals`) | Relayed pages wait in the core instead of in the socket, and those of one log share one check of a seal. In a rig node seconds behind, seals were 3 to 5% of the work instead of 25% |
| **Time the pages that a pull has beaten** | See below |
| **Hurry less**: 1,500 pages a second and one for each seat, instead of 4,500 | The same at 3,000 seats. At 300 a node witnesses or keeps a tenth of all pages, not a fiftieth |

The first two were not enough. Real processes: 300 nodes on 30 machines of 8 virtual cores, which were
70 to 95% busy, with 60 s of warm-up and 90 s timed; one run each.

| | p50, ms | p99, ms | missing | over 10 s | pages pulled on the slowest machine | Mbit/s in, worst node |
|---|---|---|---|---|---|---|
| `032b16c` | 33,475 | 89,559 | 62 | 5,439 | 57% | 22 |
| `28d7873`, with the last two as well | 572 | 1,913 | 0 | 0 | 6% | 12 |

One machine in thirty made the difference. A node was meant to stop pulling when pages reach it late, but
it timed only the pages that it *accepted*. Once pulls were winning the race, the only relayed pages that
it accepted were the quick ones. So it looked prompt to itself, and paid for most pages twice. The two
changes went in together, so how much each did is not known. Both runs had a profiler on some nodes.

**A wrong guess:** that a quarter fewer pages would save a quarter of the CPU. A node went from 0.49 core
to 0.47.

## Ticks in short steps

A flight recording of the rig's node at 3,000 seats, on a busy machine, showed its thread in ticks for up to 152 ms
on end, mostly hearing confirmations, while pages waited. A smaller budget for each tick would have been less than
the steady need (arithmetic). So the budget stays, and hearings and reviews are done in steps of about 2 ms between
batches of pages (`c6bbfee`). The sweep spreads its readings likewise (`959396c`). Neither was timed by itself.

## Slowing the sensors

The allowance admits nine times the usual rate, and a node can follow far less. An overloaded mesh would have stayed
`stale` for as long as its sensors kept it up. Neither memory nor durability needs a refusal: waiting pages are bounded,
the rest are pulled later, and an acknowledgement rests on witnesses' disks.

| option | why, or why not |
|---|---|
| Refuse all verdicts while behind | One slow node would silence its sensor for nothing, and liars who overload the mesh would silence them all. Not built |
| Shrink the allowance for everyone | Readers must work it out alike, and they differ on who is overloaded. Not built |
| **Take only the usual rate while behind** (`Brake`) | A ninth of the allowance is 155 entries a second at 3,000 seats. If every node is overloaded, the mesh falls back to the load that it is sized for |

It begins after 10 s of being 7 s behind, so that making up for a short cut is no overload, and ends at 2.5 s. A refused
verdict gets a 429, and still counts toward the node's `local` decisions.

Rig, one run each, on the changes that landed as `4b1eeda`, at a load average of 15 to 80:

    ./repmesh bench rig --nodes 1000 --rate 450 --warmup 30 --seconds 130 --traffic steady --json
    ./repmesh bench rig --nodes 3000 --rate 450 --warmup 40 --seconds 70 --traffic steady --json

| seats | the node | `stale` | 429s | MiB | afterwards |
|---|---|---|---|---|---|
| 1,000 | held to half a core for 45 s | never | 0 | 436 | p99 570 ms, every promise kept |
| 1,000 | stopped for 80 ms in each 100, for 45 s | within 16 s | 829, from about 30 s on | 565 | `fresh` within 16 s. Every entry was acknowledged in the end, and no block was false. 9,077 blocks were late and 18 missing |
| 3,000 | left alone | from the end of the ramp | 8,664 | 550 | not seen |

At 3,000 the node took up to 1.3 million items a second, on a little over a core. But the rig filled its 28 GiB of heap
and stalled for up to 20 s, the node was still `stale` when the run ended, and the judging was given up. **So recovery at 3,000
is not shown.** Nor is the relief of a whole mesh, since the rig's simulated seats have no brake.
