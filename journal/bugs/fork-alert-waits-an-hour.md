# fork-alert-waits-an-hour

**Found by** a model that wrote none of the code, testing the policy, the history and the alerts.

**How it showed.** A proven fork raised no alert at a new Prometheus.

**Cause.** The rule subtracted a sample of an hour ago, and there was none.

**Fix.** A missing sample counts as no fork.

**Test.** `MissedAlertsTest.aForkIsToldByAPrometheusThatHasJustStarted`

**Cost.** A new Prometheus also tells of old forks, for an hour.
