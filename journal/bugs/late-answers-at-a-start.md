# A restarted node was fresh with a lone saved block, if its peers answered late

Who found it was not recorded.

**How it showed.** By reading ([the review](../review-steering.md)). A few members suffice to make a node current. If the others took over half a second more, it turned fresh with a block that it then withdrew.

**Cause.** It waited for the others by a timer, since some may be down for good.

**Fix.** It waits for every member that it has a link to, for as long as those and the members that lack the row could be most. That applies only to a row that its own evidence cannot carry.

**Test.** `DecisionCheckpointTest#norDoTheyIfTheOthersAreInReach*`.

**Cost.** If 30% of the seats lack such a row, silent liars can keep its holder stale for up to 11 minutes.

**Left.** Members that have no link yet look like members that are down, and the last holders of a real block must turn fresh without those (`RestartKeepsBlocksTest`).
