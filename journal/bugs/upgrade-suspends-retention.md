# upgrade-suspends-retention

**Found by** reading, as a cost of counting only the time that a node has run.

**How it showed.** After an upgrade from `f155936a` nodes deleted nothing for one retention, so their disks needed up to twice the room.

**Cause.** That release saved no counted time, so an upgraded node began like a new seat, for which all the past is a gap.

**Fix.** It did save the time before which it had let all expire. The retention that follows that time now counts as run, so deletion goes on from there at the pace of the uptime. The stop itself is a gap, so a wrong date at the first start deletes nothing early.

**Cost.** None. A node that has already run a release that counts time keeps its gap, and so does one that had no retention before.

**Test.** `ExpiryTest.anUpgradedNodeGoesOnWhereItLeftOffWhateverTheDate`, which failed before.
