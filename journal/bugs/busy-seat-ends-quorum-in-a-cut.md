# busy-seat-ends-quorum-in-a-cut

**Found by** a model that wrote none of the code, reading it.

**How it showed.** In a test: one of two accusers went on posting at its quota in a cut. After 14 minutes their `local` block ended at every node of that side.

**Cause.** A seat's share bounded all its verdicts since the horizon, which stands still in a cut. So an honest seat outgrew it. That drop was taken for the seat's own fault, so nothing was marked or recounted.

**Fix.** A share bounds the verdicts within any stretch of the time that it is for. That too depends only on the seat's pages. What is older stays until memory is short, and such drops are [recounted](../recount.md).

**Test.** `BusySeatInACutTest`, `RoomForLiarsTest.aFloodLongAgoCostsTheSameWheneverItIsHeard`

**Cost.** Liars who date pages all through a long cut or outage can fill the memory, and so make the mesh recount before it is `fresh`. Their pages look the same as a busy seat's.
