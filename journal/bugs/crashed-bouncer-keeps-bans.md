# crashed-bouncer-keeps-bans

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** The firewall bouncer in `nftables` mode was killed and started again. It went on dropping a partner that had been allowed meanwhile, for minutes.

**Cause.** Its first answer had no lifts, since it was taken to start empty. In that mode its set outlives it.

**Fix.** That answer has every lift that was in no earlier one, and the newest 1,000.

**Test.** `DeviceDriftTest.aBouncerThatWasKilledHearsAtItsStartOfWhatWasLiftedMeanwhile`, which failed before.

**Cost.** A new bouncer's first answer is longer. If the node restarted too, lifts beyond those 1,000 still come with the repeats.
