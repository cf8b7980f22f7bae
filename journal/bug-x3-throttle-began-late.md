# X3: the rig's throttle counted CPU from before it began

**How it showed.** `RigIT#theRigThrottlesAndRestartsItsNodeAndCountsItsMessages` failed once on a busy machine: a node held to 0.1 core for 4 s had used 0.122.

**Cause,** from reading. The count began before `CpuLimit` had linked its native calls and started its thread. Until then the node ran freely, and 80 ms of that fail the test.

**Fix.** The count begins once the limit exists, and the limit charges the process from then, not from when its thread first runs.

**Test.** The same, unchanged. It failed only by chance, so its passing proves little.

**Cost.** None. Only the lab changed.
