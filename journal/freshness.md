# Fresh, stale and the time

## The problem

A node must know when it is cut off, although liars can relay pages to it, answer its probes and lie
about the time, and although its own clock may be wrong or its process paused.

## What was chosen

- In touch means two medians are recent: the stamp of the last page of each seat, and the time at which
  each of a private sample of up to 128 seats was *asked* a nonce that it answered. Counting from the
  question means that answers queued during a pause prove nothing.
- The condition is worked out whenever it is read, and before each message, not on a timer. A node that
  wakes after a minute is stale before it decides anything.
- Mesh time is the machine's clock while that is within 250 ms of the sample's median, and the median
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
