# A flood that changed routers was missed

**Found by** a model that wrote none of the code, testing the fixes to the sensor.

**How it showed.** Ten datagrams by one router hid nine minutes of a flood by another.

**Cause.** That of [late-rate-hides-flood](late-rate-hides-flood.md).

**Fix.** The same.

**Test.** Its case, and that bug's test.

**Cost.** None.
