# rig-falls-behind: the rig's test fails on a full machine (open)

**Found by** the test suite, when `RigIT` ran beside the simulations.

**How it showed.** The rig ran over 2 s late, or its restarted node took 15 to 22 s to be fresh.

**Cause.** The rig plays a mesh in real time, and at the test's 50 seats its process takes 0.7 to 0.9 core. The thread that runs late is its shared core. We ran the test's options on a machine at a load of 150, with a higher priority, once each:

| cores for the rig and the node | that thread's p99 lateness, ms | from the kill to fresh, s |
|---|--:|--:|
| two, with the wipe | 19 | 5.5 |
| one, with the wipe | 226 | 15.3 |
| one, with the throttle and the restart | 973 | 16.7 |

No run had a late, missing or false block. The full 2 s were not reached.

**Fix.** None is possible in real time. The test needs two cores, and the suite runs it apart.
