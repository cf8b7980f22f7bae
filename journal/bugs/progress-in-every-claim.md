# progress-in-every-claim

**Found by** a model that traced [the cost of 100 nodes](../cost-since-32a8cf83.md), by counting which findings seats refuse.

**How it showed.** In a late mesh, most claims began with a progress. Heartbeats grew, certificates came later, and both took CPU from nodes that were already short of it.

**Cause.** Over four tips that are a round old call for a progress, to join them. But a tip is covered only once a child is certified too, which takes about two rounds. So with steady blocks that rule mostly held.
Seats differ on the progress, and on whether one is due. Such a claim was thus often not endorsed whole, waited for the counts, and left more tips.

**Fix.** Any claim joins the tips. A maker that has other findings adds a progress for the tips' number only a round and a heartbeat later. Endorsers, idle makers and tips that fill a quarter of a vote are as before.

**Test.** `CertificateCostTest.claimsOfBlocksInALateMeshJoinTheTipsWithoutAProgress`: 42 of 69 claims had a progress, and now 4 of 58.

**Cost.** If no claim's other findings can be certified, a few tips wait that much longer to be joined.
