# old-clears-delay-a-report

**Found by** the model that fixed attack-after-lift-goes-unreported, by reading.

**How it showed.** Clears ended a block while its sensors were stopped. They then said nothing of the attack, which went on, until their renewal.

**Cause.** The sensor asked its node for clears only about traces, and an alarm is no trace.

**Fix.** [One rule](../lifts-at-the-sensor.md): it also asks, once, when an alarm is no news only for a verdict from before the events began.

**Test.** `EndedBlocksTest.clearsFromBeforeTheStartDelayNoReport`

**Cost.** After a restart of the sensor or its node, a question for each unblocked attack that goes on, at up to 200 a second.
