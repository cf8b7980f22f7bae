# lifted-block-returns-in-pause

**Found by** two models that wrote none of the code, one testing the policy and one checking a record.

**How it showed.** After a pause and `policy lift --since`, a lifted block that had begun before that time was enforced again by its next quorum.

**Cause.** It counted as begun anew only if the lift covered its beginning. This lift had gone by its renewal.

**Fix.** The first quorum after any lift is a new block. See [block origins](../block-origins.md).

**Test.** `InterventionsTest.anOlderBlockThatIsLiftedInAPauseDoesNotReturnInIt`

**Cost.** That of the origins.
