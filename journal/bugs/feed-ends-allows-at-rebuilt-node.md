# feed-ends-allows-at-rebuilt-node

**Found by** a model that wrote none of the code, testing the sensor and the feeds.

**How it showed.** A node was rebuilt from its key, and started in a cut. The feed said, unmarked, that an allow in force had ended. The case `stale-policy-passes-for-empty` shows the same.

**Cause.** `AllowedNetworks` ignored the `stale` of the policy. The earlier fix had covered only the sensor.

**Fix.** Each `allow` line has the `stale` of the answer that it rests on, and a stale end says that the allow may be in force. To hold the end back would hide that this node no longer spares the network.

**Test.** `FeedCommandTest.anAllowThatAStaleNodeLacksEndsOnlyWithThatMark`

**Cost.** None.
