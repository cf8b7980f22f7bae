# negative-count-of-ended-blocks

**Found by** a model reading the logs of 500 real nodes.

**How it showed.** Each of the ten guests that joined under load logged a line such as `blocks: 3235 began, -468 ended, 3703 held`.

**Cause.** The ended blocks are worked out from the begun and the held. Only a new block counts as begun, so those that the guest took over came out as negative ends.

**Fix.** The line counts at least the growth as begun. The metric `blocks_begun_total` is unchanged.

**Test.** `ChronicleTest.blocksThatAJoiningNodeTakesOverCountAsBegun`

**Cost.** None.
