# upgrade-revives-lifted-blocks

**Found by** a model that wrote none of the code, trying to break the fix of [pauses and lifts](../block-origins.md).

**How it showed.** After the upgrade from `f155936a`, every node enforced 2,680 of 3,000 blocks that `policy lift --since` had ended. A block that had returned in a pause after a lift was enforced too.

**Cause.** Old claims state no origin, and the new rules guessed one. A renewal that was claimed after the lift's date was taken to need a later verdict. A block that had returned was dated 1 ms after its lift.

**Fix.** A block with no stated origin is judged as the release that made it did. It is lifted if its newest quorum is in the span, and after a lift it begins with its newest quorum. Its next renewal states both.
No seat endorses a new finding that states no origin and lies in a lift's span, so a liar cannot ask for the old rule.

**Test.** `BlockOriginsTest.aLiftEndsABlockOfAnEarlierVersionWhoseRenewalWasClaimedAfterIt`, `aBlockOfAnEarlierVersionThatReturnedInAPauseStaysPaused`

**Cost.** What the old release had wrongly lifted or paused stays so, until a newer quorum or the end of the pause.
