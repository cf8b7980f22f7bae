# N7: all nodes said `stale` when a roster came late. Fixed in part

Found by an independent tester of the core, on real processes.

**How it showed.** A roster was published seconds after its date. Healthy nodes said `stale` for up to a second, and refused confirmations.

**Cause.** A block from in between was under the new floor. [L16's rule](bug-l16-steered-in-a-minority.md) makes a late node `stale` until members bear such a block out, and all were late.

**Fix.** A node does not count as late for a row that it made while the mesh had the old seats too, or within the second after, which an on-time node is allowed as well. That takes so many linked members, who answered under the old seats and were not behind,
that the honest among them are a wide majority of the new ones. They bear the row out whatever liars and new seats say. It is inherited and checked as before.

**Test.** `LateRosterTest`. Both cases fail without the fix.

**Cost.** None.

## Left: N7-growth

Nodes still say `stale` for a round of the lane if the old seats are too few for that: when the mesh grows by over about a quarter, when seats are down, or when the lane is only a sample. So does a node whose row is newer than its members' last answers by over a second.
`LateRosterTest#alsoIfManyJoin` is marked as expected to fail. A lower bar was not built: liars and new seats can then have the row withdrawn, so the node would be `fresh` with a block that may be the liars' alone.
Publish a roster before its date.

Scaled seed 12 looks like the same at a change of key, which has no date: a node turns `stale` 40 ms after it, as blocks are being made. It fails alike before and after this fix, and was not traced further.
