# node-going-back-mutes-the-sensor

**Found by** a model that wrote none of the code, trying to break the fixes at the sensor. No release had it.

**How it showed.** A sensor ran on while its node went back to the release before, and reported nothing more.

**Cause.** That node names no position of [the clears](unread-records-undo-clears.md), which the sensor took for a new one. It then held its verdicts for a list that the node does not have.

**Fix.** With no position it asks for none.

**Test.** `EndedBlocksTest.aNodeThatGoesBackToAReleaseWithNoListOfClearsIsStillFollowed`. The tester's script needs a build of that release, and is not among the cases.
