# ended-allow-hides-attack

**Found by** a model that wrote none of the code, testing the newest fixes.

**How it showed.** An allow ended while the sensor was off. It started before its node, and reported nothing of that network.

**Cause.** [The last fix](outage-drops-neighbours-verdict.md) took saved allows for present ones, so those records made no verdict to hold.

**Fix.** At a start only allows that are narrower than a verdict's prefix, and whose saved end has not come, spare anybody. Other verdicts are made and held, and dropped if the allow still stands.

**Test.** `SensorPipelineTest.anAllowThatEndedWhileTheSensorWasOffHidesNoAttack`, which failed before.

**Cost.** A single host whose allow was removed early is spared until the node answers, as it is by a sensor that runs on while its node is down.
