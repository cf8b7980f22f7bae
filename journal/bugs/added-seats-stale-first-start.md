# added-seats-stale-first-start

**Found by** a model that wrote none of the code, testing the fixes of the policy.

**How it showed.** Three seats got three more before the first start, and one of those stayed down. The other five were still `stale` after 60 s.

**Cause.** [The fix](growth-hides-policy.md) for a loss has each new seat doubt its policy. Three founders are one too few to end that among six.

**Fix.** None at first. The fix that causes it stays, since the loss was worse. A new seat could end its doubt on meeting a wide majority of the roster before its own. That was not built: it is unsafe as it stands if that roster's seats were retired too.

**Test.** `NewSeatsPolicyTest.aMeshThatFirstStartsAfterItsGrowthNeedsNoNewSeatThatIsDown`.

**Cost.** None.

**Fixed since** by [sealing and handing over](../seal-and-handover.md) each roster. The first closing names the policy, and a new seat that has had it doubts nothing.
