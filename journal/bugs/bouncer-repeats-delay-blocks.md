# bouncer-repeats-delay-blocks

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** After a burst of 10,000, a new block took a minute at the firewall bouncer.

**Cause.** It runs `ipset` for each decision, and was sent the burst four times. Reminders and renewals did the same.

**Fix.** What such a bouncer is known to have been sent comes again 500 at a time. Renewals are spread over a sixth of the lease. [The design](../telling-bouncers-apart.md).

**Test.** `DeviceDriftTest.aNewBanDoesNotWaitBehindAWholeBurstThatWasSentTwice`, `aLoneSlowBouncerGetsABurstAgainButNeverAtOnce`

**Cost.** A large answer that was lost takes longer to make up. Bouncers keep their connections open.
