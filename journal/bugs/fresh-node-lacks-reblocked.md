# fresh-node-lacks-reblocked

**Found by** a model that wrote none of the code, checking a record.

**How it showed.** After a lift of 10,000 blocks and new accusations, a wiped node said `fresh` and lacked 8,400 of them.

**Cause.** They queued as renewals, which hold no watermark back.

**Fix.** The first quorum after a lift is due. See [block origins](../block-origins.md).

**Test.** `InterventionsTest.blocksThatReturnAfterALiftAreCertifiedAsSoonAsNewOnes`

**Cost.** A surge that returns after a lift takes as many claims as a new one.
