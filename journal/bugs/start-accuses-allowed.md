# start-accuses-allowed

**Found by** a model that wrote none of the code, testing the newest fixes.

**How it showed.** A sensor that started while its node was down accused the 6to4 form of an allowed network.

**Cause.** Only the detectors knew that rule, and [held verdicts](ended-allow-hides-attack.md) were filtered without it.

**Fix.** Their filter has those forms too.

**Test.** `SensorPipelineTest.heldVerdictsSpareTheSixToFourFormOfAnAllow`, which failed before.

**Cost.** None.
