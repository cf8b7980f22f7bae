# dead-enforcer-leaves-node-ready: `/readyz` did not ask the enforcers

**Found by** a model that wrote none of the code, reading the code.

**How it showed.** Only by reading: an exception ends an enforcer's thread for good, its leases lapse, and `/readyz` stays 200. No input is known that throws one.

**Cause.** Readiness came from the core alone. The dead enforcer's mailbox also went on growing.

**Fix.** The thread logs its death, and abandons its mailbox. `/readyz` and the fleet's `NOT READY` then name it. A broken device is retried, so it still leaves the node ready.

**Cost.** None.

**Test.** `EnforcerTest.oneWhoseThreadHasDiedSaysSoAndOneWhoseDeviceIsBrokenLives` plants a throw. No test takes that as far as the HTTP route.
