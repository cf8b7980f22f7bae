# Q8: one period with no records hid all later rotated files

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** A sensor was down over three rotations, one with no records. It never logged 30 of 90 honeypot visits, and exited 0.

**Cause.** A file with only a header looked like a copy of the present one, so the sensor went straight to that. An empty file, once compressed, gave a bookmark that could not be placed.

**Fix.** Such files are passed over, and the search goes on behind them.

**Test.** `TailTest.aPeriodWithNoRecordsHidesNoLaterFile`.
