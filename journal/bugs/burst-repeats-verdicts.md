# burst-repeats-verdicts

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** 110,000 prefixes that caused one alert three times, in turns, gave 330,000 verdicts.

**Cause.** The sensor remembered only its last 100,000 verdicts.

**Fix.** It remembers a million, and says so if it forgets one before its renewal.

**Test.** `BurstTest.eachOfTwoAttacksIsToldOnce`

**Cost.** Memory, as in [burst-hides-all-scans](burst-hides-all-scans.md). After a burst the file of told times is larger too.
