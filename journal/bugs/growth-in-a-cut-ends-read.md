# A growth in a cut made two meshes

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** Both sides were fresh and acknowledged posts, and one ended a log of the other early.

**Cause.** A wide majority of the new roster shared no seat with one of the old.

**Fix.** While most old seats are unheard under the new roster, its nodes are not fresh and give no receipts. Liars who speak to both sides are not allowed for.

**Test.** `TakeoverTest`.

**Cost.** Receipts can wait for a heartbeat after a large growth.

A model that wrote none of the code then found that this fix stops all writes if most of the old seats die just as a growth takes effect. See [growth-two-founders-down](growth-two-founders-down.md). The fix stays, since a 503 is better than a short read.
