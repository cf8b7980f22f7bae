# outage-drops-neighbours-verdict

**Found by** the model that fixed [restart-drops-neighbours-verdict](restart-drops-neighbours-verdict.md), by reading.

**How it showed.** A sensor started while its node was down. A long allowed host's neighbour scanned, and the verdict was dropped when the node answered.

**Cause.** Allows were saved only while batches were held, so after any other start all passed for new.

**Fix.** They are always saved. A verdict names a prefix and no host, so one that was made before an allow inside it was known is still dropped: it may accuse that host.

**Test.** `SensorPipelineTest.norDoesAStartWhileTheNodeIsDown`, which failed before.

**Cost.** Each write of the state file has the allows, at about 20 bytes each.
