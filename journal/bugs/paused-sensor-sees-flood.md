# paused-sensor-sees-flood

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** After a pause of 70 s, sFlow of half a flood's rate gave a verdict.

**Cause.** All that had waited in the socket was dated at one instant.

**Fix.** The receiver looks at an idle socket twice a second. After a longer gap it spreads each exporter's waiting datagrams over that gap. Dropping them would have lost true attacks.

**Test.** `ReceiverTest.whatWaitedThroughAPauseIsSpreadOverIt`. It needs the clock that the fix hands in, so only the case on real processes ran before.

**Cost.** A short flood during a pause may be missed.
