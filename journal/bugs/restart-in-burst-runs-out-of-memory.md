# restart-in-burst-runs-out-of-memory

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A sensor that was restarted in a burst of 400,000 prefixes ran out of memory, and again at each start.

**Cause.** The times saved by earlier runs had no bound, and each save copied them twice.

**Fix.** They share the one table of 100,000, and are written as a stream.

**Test.** `RecentReportsTest.whatEarlierRunsSaidAndWhatThisOneSaysShareOneBound`

**Cost.** None.
