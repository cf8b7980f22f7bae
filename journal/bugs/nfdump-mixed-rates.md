# nfdump-mixed-rates

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Two samples of a call at 1:10,000 were a flood, in a file with a router at 1:1,000. It is also nfdump-odd-rate.

**Cause.** Counts were divided by the rate that was shown last.

**Fix.** They are divided by the highest of the last 32 shown that fits.

**Test.** `IdsQuirksTest.fiveSamplesAreNoFloodWhateverRateWasShownLast`

**Cost.** A flood may need more than 20 samples.
