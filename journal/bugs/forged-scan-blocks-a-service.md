# forged-scan-blocks-a-service

**Found by** a model that wrote none of the code, testing outside formats.

**How it showed.** 25 forged SYNs got a prefix accused at 0.7, though 200 hosts at home had just held 5,000 conversations with it.

**Cause.** Flows from home were dropped unread, so use counted for nothing.

**Fix.** `UsedServices` spares a prefix that 8 hosts have dialled from all evidence that can be forged. [The design](../services-in-use.md).

**Test.** `UsedServicesTest`, `SensorPipelineTest.aServiceInUseStaysSparedAfterARestartThoughTheLogIsGone`

**Cost.** Real scans and floods from such a prefix go unreported.
