# stale-policy-passes-for-empty

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A node that had lost its disk, in a cut, gave an empty policy. Its sensor forgot an allow and accused the partner.

**Cause.** The sensor ignored `stale`.

**Fix.** A stale answer can add allows, and only a fresh one ends any.

**Test.** `PolicyPartnersTest`

**Cost.** An allow that ends in a cut spares its network until the heal. A sensor that starts in the cut still goes by the stale list, since its node must hear of attacks to decide alone.
