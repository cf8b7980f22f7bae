# wiped-majority

**Found by** a model that wrote none of the code, reviewing decisions. Another showed it on real processes.

**How it showed.** Five of seven seats lost their data folders and started in a cut. A sunk liar and one honest seat, 16.7% of the credibility, then got a `fresh` block at every node.

**Cause.** A wipe erased the debts and forks that a seat had named, yet its empty vote counted toward W.

**Fix.** The claims, certificates and proofs of forks are also kept beside the key, so an empty or old data folder is the same as downtime. A seat that has lost that copy says so in its vote, which nobody meets, until it is fresh, holds what all N seats name, or is vouched for by `recover`.
The copy in the data folder stays, since it carries the history to a new key. That a new key needs no wait was [a wrong guess](new-keys-forget-debts.md). The time beside the key is compared with the history only once, at the first start after the upgrade.

**Test.** `StaleWeightsTest`, with debts and forks, and with one folder lost or both. The case `leads/wiped-majority`.

**Cost.** Claims and certificates are written twice, and take up to about 250 MB beside the key, by estimate. If over 40% lose `last-seal` while any seat is away, the mesh is `stale` until an operator steps in.
