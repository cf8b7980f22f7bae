# xff-overwrite-raw-rule

**Found by** a model that was fixing the sensor, looking for the same mistake elsewhere.

**How it showed.** With Suricata's xff mode `overwrite` and `--no-other-proxies`, an alert with no `http` object accuses the header's address.

**Cause.** The alert does not show that its address was replaced.

**Fix.** None: it is [a limit](../../docs/limits.md#at-the-sensor). [The records are the same](../sensor-lower-bounds.md#where-the-records-are-the-same).

**Test.** `IdsQuirksTest.butItIsIfTheAlertDoesNotShowTheHeader`

**Cost.** None.
