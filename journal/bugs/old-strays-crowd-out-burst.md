# old-strays-crowd-out-burst

**Found by** a model that wrote none of the code, testing the sensor's fixes.

**How it showed.** After 110,000 prefixes had failed once each, hours earlier, a burst of 400,000 scanners gave no verdict.

**Cause.** While keys used once had under half of `Recent`, it evicted a live key, though theirs had expired. That key came back and evicted the next.

**Fix.** An expired key of either queue goes before any live one. Scans, guesses and floods share the class.

**Test.** `BurstTest.straysOfHoursAgoMakeRoomBeforeAnyScannerDoes`

**Cost.** One more lookup for an eviction.
