# heal-pauses-older-block

**Found by** two models that wrote none of the code, one testing the policy and one checking a record.

**How it showed.** An island enforced its quorum from before a pause. At the heal the block became `paused`.

**Cause.** A block began with its first claim's turn, which was the heal.

**Fix.** It begins with the stamp of the verdict that completed it, which its claim states. See [block origins](../block-origins.md).

**Test.** `InterventionsTest.aQuorumFromBeforeThePauseIsEnforcedThoughItIsCertifiedInIt`, and `BlockOriginsTest` for a liar that claims first

**Cost.** One more tally for each new block.
