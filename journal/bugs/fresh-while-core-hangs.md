# fresh-while-core-hangs: the API went by the core's last word

**Found by** reading, after [a lift's event was read 5.8 s late](../congestion.md#real-nodes) at a starved node that said `fresh`.

**How it showed.** With the core's thread hung, `/healthz` and `/v1/mesh` said `fresh`, and `/v1/fleet` not stale, for as long as it hung. `/readyz` said so for up to 10 s, however near the deadline had been.
An event had `stale: false` however long it had waited in the node. `/v1/status` and the decisions were right, since the core answers those.

**Cause.** The API kept a copy of the condition, and not of its deadline. And a stream read 256 changes in each turn of the API's thread, wanted or not, so a few slow turns left it behind a node that answered `fresh`.

**Fix.** The core tells how long it is fresh for at each review, and the API keeps those deadlines with their places in the stream. An event says `stale` if the changes up to it no longer have a deadline that holds. History that a client asks for again is not marked.
A turn passes over up to 4,096 unwanted changes.

**Not done.** `/v1/status` does not wait for the streams, or any reader could hold it up. Whether the node or the driver held that one event cannot be told, since the run was not kept.

**Test.** `HungCoreTest`, `EventStreamsTest.aStreamThatTrailsAFreshNodeByMoreThanThePromiseSaysStaleUntilItHasCaughtUp`.
