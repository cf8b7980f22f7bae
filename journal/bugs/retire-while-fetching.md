# retire-while-fetching: a roster took a log's only copies while its other holders fetched

**Found by** a model that wrote none of the code, testing disks.

**How it showed.** At 71 seats, 14 of a log's 19 holders had new disks. A roster that retired the other five was taken, and no seat had the log.

**Cause.** Up to f seats that said they were fetching were taken for liars, even if they were all that stayed.

**Fix.** One running holder that stays must not be fetching. If all fetch, no running seat is retired, since it may be a former holder. A seat also says that it fetches if the pages that it has missed are not final yet.

**Test.** `MostWitnessesLieTest.theOtherHoldersAreNotRetiredWhileSoFewSayThatTheyFetch`.

**Cost.** Liars hold up a retirement while every honest holder of some log is down or fetches. A new key is never refused. Holders that have died in the last seconds still count.
