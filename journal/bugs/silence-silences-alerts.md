# silence-silences-alerts

**Found by** a model that wrote none of the code, testing the policy, the history and the alerts.

**How it showed.** The third dead node of seven ended the alerts about silent seats.

**Cause.** The mesh's alerts went by fresh nodes, and none was left.

**Fix.** With no fresh node, all nodes' views count.

**Test.** `MissedAlertsTest.silentSeatsAreToldOfWhenNoNodeIsFresh`

**Cost.** A Prometheus that is cut off with a few nodes raises them too.
