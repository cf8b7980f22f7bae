# A leaked run key signs as its seat for good

**Found by** a model that wrote none of the code, reading the manual. **It is open.**

**How it shows.** A heartbeat under the run key of an earlier start is taken as the seat's. So is a rival page, which proves a fork.

**Cause.** A run key names no time and no page, so that every node gives one answer on any signature.

**Why it is not fixed.** The cure that was proposed binds a run key to its first page, and refuses it beyond its successor's. It was not built, for two reasons.

- Whether a page is genuine would then depend on which successors a node has heard. A liar could have a page acknowledged under one run key, and then show a successor that begins before it. To stop that, such a pair must count as a fork, which the thief of the old key can then forge too.
- The thief could still sign a rival of any page of that key's own run, and so take the seat's weight.

A run key is only in the memory of a process that holds the seat's key too. So replace the seat's key after any leak.

**Test.** `LeakedRunKeyTest`, expected to fail.
