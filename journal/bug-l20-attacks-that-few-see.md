# L20: an attack that few sites see is not blocked everywhere. Open

The tests are in `DocumentedLimitsTest`.

## A few sites cause only a watch (L20-few). No fix is possible

`anAttackThatThreeSitesSeeIsBlockedEverywhere`. Three honest seats of 16 sign just what three captured ones would. To block on that is to let reporters with under 20% block, which promise 3 forbids.

## Above 300 seats a slow one is not even watched (L20-slow). Not tried

`aSlowAttackThatThreeSitesSeeIsWatchedInALargeMesh`. Under 12% of each cell accuse, seconds apart, so [nothing is told](cold-verdicts.md#the-price). No block is missed for that.
To tell every prefix of 1% is to tell nearly everything, which 3,000 seats cannot bear.

**To try.** Have cells exchange the fingerprints that two or more of their members accuse, and tell those that three sites have.
