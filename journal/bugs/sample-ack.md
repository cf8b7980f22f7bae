# sample-ack: an island of under half could acknowledge

**Found by** a model that wrote none of the code, comparing the limits with the promises.

**How it showed.** By arithmetic: of 3,000 seats, an island of 45% had most of the sample of 4% of its authors.

**Cause.** A bare majority of a sample of 256 stood for a majority of the mesh.

**Fix.** It now takes 180 of the sample, or else a majority of all seats as well. An author asks all seats after two timeouts. [Acknowledging on W marks](../acknowledging-on-w.md) was tried too.

**Test.** `MarkersTest.marksAreCountedExactlyWhoeverGivesThem`.

**Cost.** None up to 256 seats. From 360 on, an author asks 202 seats for each page, up from 145. With about 30% or more away it asks every seat, and a post takes a second longer. That was not measured at 3,000 seats. The odds still assume that liars cannot pick an author's sample.

## The sample is gone

Liars choose their seats, so they could be all 256. Marks are now [counted over all seats](../public-holders.md). The test is `MarkersTest.marksAreCountedExactlyWhoeverGivesThem`.
