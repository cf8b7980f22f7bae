# Q3: bouncers never heard of a change that a hung disk held up

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** After the data folder was frozen for 35 s, a bouncer lacked one block of 60 for good.

**Cause.** The ban got the time from before the hang, and bouncers had already been told all up to a later time.

**Fix.** Changes are numbered under the lock that polls take, and a bouncer's position is such a number.

**Test.** `BouncersTest.aChangeThatWasHeldUpOnItsWayIsStillTold`.
