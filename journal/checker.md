# The checker

*Status: stands. Subject: testing.*

**The problem.** The simulator shares its `core`, and its author's ideas, with what it tests. A check
from outside must know the right answer for real processes, whose weights, clocks and fault times it
sees only roughly, and must last an hour at 7,500 verdicts a second.

| choice | other way | why |
|---|---|---|
| Two bounds on each prefix, *may* and *must*, and agreement between them | An exact tally | That needs each node's weights at each instant, which the API does not give. The bounds leave only 20% to 21% open, as the promise does. |
| A digest of each request, and a marker as its first entry | Every entry in the history | The marker lets a log be cut back into requests, even those that never got an answer. Measured on real processes, 50 nodes: 85 MB of history after 22 minutes, a quarter of a core, and 105 MB of live heap. |
| Ask for the list of blocks each second, and record the changes | Follow the event stream | The list is marked fresh or stale as a whole, so "fresh, and lacks a block" is one observation. The price is a second of resolution, and a load in which few prefixes cross. |
| Judge from a file, in two passes | Judge as it runs | A fault is recorded only once it is in force, after the first looks that it spoils. And a rule can be tightened and an old run judged again, as happened once. |

Only the chosen ways were built. Results, and the planted bugs that it misses, are in
[promises.md](second-core/promises.md); its own mistakes are in [bugs-found.md](bugs-found.md).

**A wrong guess.** That a wipe under load would expose a node that skips tail recovery. With that bug
planted, two runs kept every promise.
