# S3 (also C5, D5): most clocks ahead for seconds stopped the mesh

**Found by** the outside checks of `237feff`.

**How it showed.** Three of five clocks were two hours fast for 10 s. Every block ended, every node sealed a stamp in the future, and all
answered 429 for two hours while they said `fresh` and `writable`. Restarts did not help.

**Cause.** Mesh time was the median of the machines' clocks, and followed a step of any size. Stamps never go back.

**Fix** (`MeshTime`, `ClockReadings`).

- Running nodes keep the time by their uptimes. The clocks slew it by a thousandth at most.
- A node that starts takes the time that running nodes keep, and clocks count only if too few do. So a rolling restart on wrong clocks changes nothing.
- A running node steps only to what most running nodes keep, and more than can be liars. Each reading counts as the whole interval of its round trip, so delay cannot walk the time.
- When all start, the time goes on from the newest stamp that more seats have than can be liars, if the clocks are behind that. So a mesh
  that has sealed stamps in the future takes verdicts again, with the same keys.
- A node drafts nothing until most of its sample keep the same time as it does, since nodes that start together can read the clocks on either side of a step.
- A node whose last stamp is ahead all the same says that it is not writable, and why, and answers 503.

Letting stamps go back freely would bring the time back too. But fork proofs, the allowance and every search of a log rest on their order.

**Tests.** `MeshTimeTest`, `WrongClockTest`, `StuckOrTwiceTest#logsGoOn*`, `TimeServiceTest`, `ProbesTest#clocksThatStep*`.
`ProbesTest#aMajorityThatKeepsSayingSoMovesTheTime` pinned the bug. Its peers now keep the time that they report, and the case of clocks alone has the opposite test.

On 5 real nodes the first case now keeps its block and takes verdicts throughout (one run).

**Cost.** `Echo` has one more number (protocol 14). A start takes one more round of probes before it writes. A mesh that has once run ahead stays ahead, but for
3.6 s an hour: the times that it shows are then off, and `roster publish` goes by the new `mesh_time` of the status.

**Left.**

- If all nodes start on clocks that are ahead, their blocks end. No fix exists: to every node that is an outage of that length.
- If the nodes that then start first have lost those stamps, or never had them, the mesh takes the clocks' time. A seat that returns with such stamps [sets its log back](s3b-stamps-in-the-future.md).
