# Fresh, stale and the time

*Status: deleted design. Subject: blocks.*

## The problem

A node must know when it is cut off, although liars can relay pages to it, answer its probes and lie
about the time, and although its own clock may be wrong or its process paused.

## What was chosen

- In touch means two medians are recent: the stamp of the last page of each seat, and the time at which
  each of a private sample of up to 128 seats was *asked* a nonce that it answered. Counting from the
  question means that answers queued during a pause prove nothing.
- The condition is worked out whenever it is read, and before each message, not on a timer. A node that
  wakes after a minute is stale before it decides anything.
- ([Since replaced](bugs/s3-clocks-that-step.md), as it followed any step.) Mesh time is the machine's clock while that is within 250 ms of the sample's median, and the median
  otherwise. Peers report their machines' clocks and not their mesh time, or the mesh could drift as a
  whole. Nothing is stamped, replayed or expired until the time is known.
- To become fresh, a node asks a private sample for their heads, pulls up to what more of them claim
  than there can be liars, and then adopts credibility and blocks the same way. How many liars a sample
  may hold comes from the hypergeometric tail at odds of 10^-9. If too few answer, the sample doubles.

## Options

Weighed on paper, not built.

| option | why not |
|---|---|
| Always use the median time | Probes that wait behind a burst are tens of milliseconds off, and which quorum is newer can turn on that. |
| Catch up to the highest head that anyone claims | One liar keeps a node syncing for ever. |
| A fixed sample | With 60% of 3,000 seats in reach, about one sample of 128 in a hundred is mostly out of reach. A sample that fails is drawn again; the count of pages, which is exact, stops an island from getting lucky. |

## What went wrong

A starting node with a long backlog has no recent pages, and would have turned stale although it was
in reach of everyone. The first fix kept it syncing while any page arrived, and the simulator showed a
node that stayed syncing for over 30 s on a trickle.

A node that was short of CPU stayed `fresh` until it was 30 s behind, and showed blocks late and lifts
later. It now says `stale` once it has been over 7 s behind for 2 s while still taking pages
([overload.md](overload.md#a-slow-minority)).

## A starved node

A node that was hardly run took no pages at all, which looked like a cut, and a cut has 30 s. One that was paused
every few seconds did take pages, but its weights were never current for long enough to find a quorum.

| option | why, or why not |
|---|---|
| Say `stale` at 8 s whatever the cause | The simplest. But every cut of 10 s would end in a full catch-up, which takes over a minute at 3,000 seats. Not built |
| Tune what `Arrears` takes for a cut | Tried once before (`8f4efe5`), and it moved the hole: pages cannot tell a cut from starvation |
| **Watch the node's own ticks** (`Starvation`) | A node that is cut off is idle, so its ticks are on time. One whose ticks have been late by a second in all gets 8 s, not 30 |

The 8 s run from the time up to which the node has *decided*: it held most logs, and its weights were current. Like the
30 s they are worked out when the condition is read, so the first answer after a pause is right. The price is that a
pause of over 7 s or so now ends in a catch-up.

Real processes: one of 6 nodes was stopped and continued for 36 s while the others made a block about twice a second. The
figure is the longest that it lacked a block in an answer that said `fresh`, counted from when the question was sent.
One run each, on a busy machine.

| stopped, s | running, ms | `52a0110`, s | now, s |
|---|---|---|---|
| 0.096 | 4 | 0.8 | 2.1 |
| 0.199 | 1 | 12.1 | 4.8 |
| 1 | 10 | 5.3 | 4.3 |
| 3.5 | 50 | 7.1 | 0 |
| 6 | 50 | 12.1 | 0 |

Each time it was fresh again within 1.5 s of being left alone. A node that is cut off, and healed before 30 s, still says
`fresh` for the moment that it takes to fetch what it missed.

## Snapshots that nobody asked for

A small mesh compares its blocks less often the more bytes that takes. It counted every snapshot that came during a
comparison, so 9 junk frames from one liar put the next off for an hour. Counting only the answers that were asked for is
not enough: a liar's may be 2 MiB, which is worth 100 s. The pause now follows the size that more answers reach than can be
lies (`JunkSnapshotTest`). We read the other answers that `core.sync` takes. Each fills only its sender's own place, and
can cost a catch-up no more than the 500 ms that it waits for stragglers at each step.
