# detours-run-out

**Found by** a model that wrote none of the code, testing partial cuts.

**How it showed.** Six seats of seven had a link only to the seventh, and each posted 700 IPv6 verdicts a second. After 35 to 50 s all six gave 503s. And of seven seats in a line, both ends gave only 503s.

**Cause.** A relay passed on 16 kB/s to each target, a quarter of what it is sure to be admitted there in the largest mesh. And a detour has one stop.

**Fix.** In part. The relay takes a quarter of what it is sure of in this mesh, which among seven is 285 kB/s.

Since [receipts return through the relay](../receipts-through-the-relay.md), a detour carries only heads, and gossip brings the pages. That cured a star of 20, and senders now share each budget evenly.

**Still open.** A detour has one stop. More stops need routes that liars cannot bend, and were not tried.

**Test.** `SparseLinksTest`

**Cost.** None.


