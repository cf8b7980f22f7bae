# What the benchmark measures

*Status: stands. Subject: testing.*

The problem: one number, the p99 time to block everywhere, is to be compared across versions, and
there are many ways for it to look better than the mesh is. `docs/benchmark.md` has the definitions.
This records why they are so. All figures are from real processes on one 32-core machine that was
**busy with other work**, unless they say otherwise. They explain choices; they are not results.

## Which weights the reference uses

Credibility moves during a run, and differs a little between nodes. These were weighed by argument,
and only the last was built.

| option | what is wrong with it |
|---|---|
| every seat weighs 1 | Liars also report real attackers. Once they are sunk, the reference owes blocks that no node should make, and excuses a node that still counts them. |
| honest seats 1, liars 0 | Until liars are sunk, blocks come before the deciding verdict, count as 0, and are called false. |
| what the nodes say | A mesh that sinks honest seats owes fewer blocks, and is rewarded. |
| work credibility out again | A second copy of the hardest rule, which would have to change with the first. |
| **two tallies, from bounds on what the nodes say, with a floor under the honest** | Chosen. |

The planned attacks are accused by honest seats only, so their deciding verdict does not depend on
the liars at all. The floor is 0.98, and a slow attack ends at 21.5%, so it crosses at the floor too.
In the runs so far no honest seat was shown below 1.

The same two tallies settle unanswered requests: they may allow a block, and never owe one. That alone
would let a node gain by refusing verdicts, so an honest entry that is never acknowledged fails the run,
and one that is acknowledged late still counts from when it was due.

## Slow attacks

Nodes may block from 20%. At 3,000 seats the point between 20% and 21% is some 40 verdicts, so an attack
that creeps through it could always be blocked early and timed as 0. So a slow attack rests at 19.5% and
takes the whole last step in one millisecond.

Every crossing is timed, the background's too, rather than a chosen set. To keep the slow ones above a
quarter, they come at a fifth of a node's rate, and in a mesh of 5 seats or fewer no single background
verdict is confident enough to cross. `ScenariosTest` holds this from 3 to 100 nodes.

## The burst

Scaling the 400,000 prefixes by the seats would give 100 nodes 13,000, each seen by half the mesh: a
different thing from the target's, and easy on memory. Instead a mesh gets all 400,000 as soon as its
verdicts can name them, which is at 100 nodes.

## What went wrong on the way

All are `bench burst --nodes 100`, before the pace and the compiler flags were changed.

| run | p50 to block | driver late, p99 | what it showed |
|---|---|---|---|
| first, 20 s warm-up | 54 s | 60 s | The driver got 0.23 core, as much as one node: Linux shares a full machine by session. Once behind, it still sent one request per 5 ms of trace, and never caught up. |
| driver merges its backlog, nodes niced by 10, 60 s warm-up | 48 s | 0.28 s | The driver was mended, and the mesh itself collapsed. |
| `--jvm-flag=-XX:TieredStopAtLevel=1`, 30 s timed | 127 s | 0.05 s | Worse. |
| a page every 400 ms, 30 s timed | 40 s | 0.14 s | Wrong guess: the pace was not the cause. The optimising compiler took 0.10 core a node for over 100 s, and a cold mesh never cleared its backlog. |
| a page every 200 ms, less inlining, load climbing through a 100 s warm-up | 2.0 s | 0.14 s | No collapse, with other work on 14 of the cores. |

So the warm-up grows with the mesh and its load climbs. The price: the benchmark does not show how a
cold mesh takes the full rate, and on this evidence it takes it badly. Niceness was then cut from 10 to
5, since it also puts the nodes behind anything else on the machine.

Over many hosts, each driver at first stopped watching 11 s after its own last acknowledgement. When one
host drained late, the others missed the blocks that its verdicts decided. Now all watch through the
longest drain.

## The cost of the tools

- The driver pipelines requests on one connection a node, so it never waits for an answer or a free
  connection. It took 0.37 core for 100 nodes at 15,000 verdicts/s, and 0.72 at 52,000
  (`bench all-cross --nodes 30 --prefixes 400000`).
- The generator makes the trace of 3,000 sensors at 2.1 million events/s, on one thread in a 1 GiB heap
  (microbenchmark: iterating over `burst`, 58 million events).
- Judging is the slow part. `bench merge` on made-up parts for 3,000 nodes and 240 s (about 135 million
  verdicts) had used 9 GiB and 330 s of CPU, and was not done. The JDK's `HashMap` was putting all /24s
  into 65,536 buckets, so the reference now uses a map that mixes hash codes. A second try was stopped
  at 145 s of CPU to free the machine, so a merge of that size has not yet been seen to finish.
