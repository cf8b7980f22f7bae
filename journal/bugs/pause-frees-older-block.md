# pause-frees-older-block

**Found by** two models that wrote none of the code, one testing the policy and one checking a record.

**How it showed.** A block that had returned after a lift became `paused` at its first renewal in a later pause.

**Cause.** Nothing recorded where it began again, so it was dated by its newest quorum.

**Fix.** First a list of the older blocks, which each node saved. That is gone for quorums: the block after a lift has its own certified beginning. See [block origins](../block-origins.md).

**Test.** `InterventionsTest.aBlockThatReturnedAfterALiftIsNotPausedByItsRenewal`

**Cost.** That of the origins.
