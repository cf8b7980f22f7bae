# guessed-rate-doubles-a-stream

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** After three keep-alives, an unsampled stream of 11,000 packets a second was a flood.

**Cause.** A guess that packets were sampled doubled all counts.

**Fix.** A guess only asks for more evidence, and multiplies nothing.

**Test.** `ExporterQuirksTest.aGuessThatPacketsAreSampledMultipliesNoCount`

**Cost.** None that was measured.
