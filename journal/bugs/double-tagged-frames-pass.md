# double-tagged-frames-pass

**Open.**

**Found by** a model that wrote none of the code, testing the sensor and the enforcers.

**How it showed.** A blocked source's frames with two VLAN tags crossed a bridge, and the status was clean. One tag is dropped. By reading, PPPoE passes too.

**Cause.** The `inet` ingress hook takes a frame for IP only under one tag, and shows no other to its rules.

**A cure, not tried.** A table of the `netdev` family sees all frames, but cannot share sets with another table. It needs a second copy of each, and a rule for each offset and length.

**Test.** The case.
