# stop-drops-last-verdicts

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** With its node down, `sense --listen` lost the last 3 of 40 verdicts at SIGTERM.

**Cause.** A stop left unbatched entries to be read again, which routers and pipes do not allow.

**Fix.** With no bookmark, a stop saves them.

**Test.** `OutboxAfterRestartTest.aStopSavesWhatWasFoundSinceTheLastTick`

**Cost.** None. A crash can still lose the last second.
