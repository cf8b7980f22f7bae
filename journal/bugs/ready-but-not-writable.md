# ready-but-not-writable

**Found by** [the long record](../long-record.md), in which `/readyz` gave 200 beside `writable: false` four times.

**Cause.** The probe answered from a survey of up to a second ago. It also left out one obstacle to writing, the wait for an old roster's seats.

**Fix.** Probes share one question to the core, at most every 10 ms, and fall back on the survey after half a second. Both answers come from the same obstacle.

**Test.** `AfterAStartTest.readyzFailsAsSoonAsTheNodeCannotWrite`

**Cost.** A probe takes 10 ms.
