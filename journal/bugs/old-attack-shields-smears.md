# old-attack-shields-smears

**Found by** a model that wrote none of the code, testing the fix of [first-witness-punished](first-witness-punished.md).

**How it showed.** A liar kept 1.0 for 60 smears on prefixes that a quorum had confirmed as attackers five hours earlier. That fix had caused it.

**Cause.** A quorum that followed an opposite one within a day had no stretch at all.

**Fix.** Its stretch begins 11 minutes after the opposite one, which is the rule for prompt scores.

**Test.** `CaughtLiarsTest.anOppositeQuorumOfHoursAgoShieldsNoLie`

**Cost.** As before that fix, up to f seats that go on reporting an attack for over 11 minutes after its last quorum are wrong if the next says benign.
