# L20: an attack that few sites see is not blocked everywhere. Open

**Found by** the outside checks of `237feff`, among the documented limits.

The tests are in `DocumentedLimitsTest`.

## A few sites cause only a watch (L20-few). No fix is possible

`anAttackThatThreeSitesSeeIsBlockedEverywhere`. Three honest seats of 16 sign just what three captured ones would. To block on that is to let reporters with under 20% block, which promise 3 forbids.

## Above 300 seats a slow one is not even watched (L20-slow). Tried

`aSlowAttackThatThreeSitesSeeIsWatchedInALargeMesh`. Under 12% of each cell accuse, seconds apart, so [nothing is told](../cold-verdicts.md#the-price). No block is missed for that.

**Tried, and left out.** A reporter told a cold accusation unless its prefix was already watched. That is exact, needs no new message, and passes the test.
But it tells the first 30 accusations of every prefix in each life. At 3,000 seats the mesh then told 199,000 a second for 144,000 (simulated: `scripts/pace-model 3000 170 80 2 12 1.0`, times 80),
without those that renew a watch. The rig's node takes 0.96 core as it is, so this would risk late blocks for the sake of a watch. It was not run on the rig.
Five cases of `UntoldVerdictsTest` and one of `HeldBackVerdictsTest` failed, since they need a first accusation to stay untold.

To tell what three sites *within a cell* accuse would pass the test too, whose mesh is one cell, and would mend nothing. In a real mesh 1% of the seats is no fewer than 12% of a cell, which is told already.

**To try.** Send each fingerprint to a few seats that go by its hash, which count it and ask just enough of its accusers to tell. An exchange of those that two cellmates accuse is not enough: 30 accusers can each be alone in a cell.
