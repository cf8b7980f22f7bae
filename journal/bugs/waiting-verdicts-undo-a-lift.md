# waiting-verdicts-undo-a-lift

**Found by** the model that fixed returning-nodes-undo-a-lift, looking for the same mistake.

**How it showed.** As in [returning-nodes-undo-a-lift](returning-nodes-undo-a-lift.md), but the sensors had made verdicts, which waited for their nodes.

**Cause.** The outbox knew of allows, and not of lifts. A retry did not wait for the policy either.

**Fix.** [One rule](../lifts-at-the-sensor.md): each try leaves out the accusations whose traffic ended before a lift, and no try is made while the policy is unknown.

**Test.** `SensorPipelineTest.aVerdictThatWaitedForTheNodeUndoesNoLift`

**Cost.** Each try parses its batch. After an outage, retries wait for the node's first answer on the policy.
