# lapsing-block-is-announced

**Found by** the simulator, seed 940162 at `497b4549`.

**How it showed.** A `local` block turned into `block`, and ended a second later with no clear.

**Cause.** A fall had taken its quorum away. The node stood by it for 4 s, and in those its 7 s without a certificate ran out.

**Fix.** A block that the present weights no longer show stays `local`, unless it is certified.

**Test.** `LateForksTest.aQuorumThatAForkHasTakenAwayDoesNotTurnIntoABlockAsItLapses`. The seed passes at its commit with this change alone.

**Cost.** None.
