# A range that did not fit held up those that did

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** With half the room for single addresses free, a /24 was not banned, since a /16 had waited longer.

**Cause.** The room went to the waiting ranges strictly in turn.

**Fix.** One that does not fit is passed over.

**Test.** `BouncersTest.aRangeThatDoesNotFitHoldsUpNoneThatDoes`, and its case.

**Cost.** A pass over the waiting ranges after each lift.
