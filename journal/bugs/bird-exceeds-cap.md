# bird-exceeds-cap

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** With `cap = 3` BIRD had 53 routes from the node.

**Cause.** Longer routes were added after the cap had counted. Additions also went before removals.

**Fix.** They are [pieces of their block](bird-forgets-longer-routes.md). A withdrawal goes first, unless an announcement overlaps it.

**Test.** `SelectionTest.theBlackholesOfLongerRoutesCountAgainstTheCap`, `BlackholesTest.aBlackholeMakesRoomFirstUnlessItsPiecesReplaceIt`

**Cost.** A block with more routes than fit is left out whole.
