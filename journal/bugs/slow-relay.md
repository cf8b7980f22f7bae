# slow-relay

**Found by** a model that [reviewed the rules for a late node](../review-of-the-last-rules.md#open).

**How it showed.** Four liars in one node's cell flooded it and relayed at half speed. Pages reached it over 10 s late.

**Cause.** The node took any waiting frames for its own slowness, and then called a page overdue only by heartbeats that the same liars delayed. With a delay of just a second, they could also hold back a log that kept growing.

**Fix.** Links are read in fair turns, so only a link that brings more than its share goes on having frames wait. A node now takes a delay for its own only while that is so of a link of which an eighth is news. Otherwise it pulls by the mesh's clock.

Pulling by the clock in every case was tried first. It cured this, but a node that had truly fallen 6 s behind then got everything twice, and never caught up on 1.3 times the capacity that it needed.

**Test.** `SlowNodeTest`. No case plays it on real links.

**Cost.** A node that is slow for another reason than its relay sweeps and pulls as usual. Liars who truly fill a node with news within their allowance still make it late.
