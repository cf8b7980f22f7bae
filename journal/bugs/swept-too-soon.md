# swept-too-soon

**Found by** [reading](../sweeps.md#what-is-left).

**How it showed.** It has not. After a cut, the side that stayed in touch waits only about three timeouts for the other's pages, so a longer refill would have gone on behind a watermark.

**Cause.** No such refill can arise. Behind a cut that leaves W seats on the other side nothing is stored, and an author signs only four pages that are not.
A page that only a much slower partner has can still come after the sweep, by that partner's delay. To wait for it would let any liar hold up every sweep.

**Fix.** None was needed.

**Test.** `BusyHealTest`, `LateSweepsTest.aPageThatOnlyAMuchSlowerPartnerHasComesInTime`

**Cost.** None.
