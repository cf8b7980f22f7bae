# R3: a node took itself to have counted a time that it had not

**Found by** [an independent review](../review-recount.md).

**How it showed.** Nodes were `fresh` without the block of an outage, and never recounted.

1. They had stopped within 20 s of their first start. Too few came back to write, so no page showed how old the mesh was, and they took it for new.
2. One node's count was of a time that the mesh had not reached, as after [S3b](s3b-stamps-in-the-future.md). That was read as "until now". With the liars it closed the gaps of all.

**Fix.** A node's own last page shows that the mesh is at least that old. A count that is over a minute ahead is void, and a node tells its count only while it is sure of the time.

**Tests.** `SteeredRecountTest`: `nodesThatStoppedBefore*`, `aCountFromATime*`.

**Cost.** Such nodes recount a life and a hold.

**Left.** By reading: the first start after an upgrade takes the node's last page for its count, so a gap from before the upgrade is not recounted.
