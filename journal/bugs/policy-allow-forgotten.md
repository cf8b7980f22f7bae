# policy-allow-forgotten

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A sensor that started while its node was down, syncing or answering 503 accused a network that the policy allows. It is also sensor-accuses-allowed, and the sensor's half of readers-hide-policy.

**Cause.** A failed poll passed for an empty policy.

**Fix.** Until the first answer, batches are saved but not sent. They then lose every entry that overlaps an allowed network.

**Test.** `SensorPipelineTest.nothingIsPostedUntilThePolicyIsKnownAndThenNothingThatItAllows`

**Cost.** A held verdict on an allowed host's neighbour goes too, until its renewal.
