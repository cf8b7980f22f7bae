# A leaked run key signs as its seat for good

**Found by** a model that wrote none of the code, reading the manual. **It is open.**

**How it shows.** A heartbeat under the run key of an earlier start is taken as the seat's. So is a rival page, which proves a fork.

**Cause.** A run key names no time and no page, so that every node gives one answer on any signature.

**Why it is not fixed.** The cure that was proposed binds a run key to its first page, and refuses it beyond its successor's. It was not built, for two reasons.

- Whether a page is genuine would then depend on which successors a node has heard. A liar could have a page acknowledged under one run key, and then show a successor that begins before it. To stop that, such a pair must count as a fork, which the thief of the old key can then forge too.
- The thief could still sign a rival of any page of that key's own run, and so take the seat's weight.

**No cure can make the leak harmless.** Say the thief of an old run key signs a rival of a page of that run. The same bytes can come from a lying seat that signed both pages then, and shows the second after a restart. That must count as a fork, or a restart would forgive every forker, and nodes that saw the proof sooner would differ. So the thief can always take the seat's weight, and the seat then needs a new key anyway.

**Refusing its new heartbeats alone needs a stop of the whole mesh.** A run key has no signed date, so a node cannot tell which of two is the older. One that took the first that it heard for the old one could be made to refuse the honest seat. And a certificate is a set of heartbeats, so a node that refused one could not take a certificate that nodes of the last release have taken.

A run key is only in the memory of a process that holds the seat's key too. So replace the seat's key after any leak.

**Test.** `LeakedRunKeyTest`, expected to fail.
