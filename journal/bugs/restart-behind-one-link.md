# restart-behind-one-link

**Found by** a model that wrote none of the code, recording clients under partial cuts.

**How it showed.** A node with one neighbour stayed `stale` after a restart, and got no block. So did a whole mesh that restarted into a star.

**Cause.** It asked for the time only over its own links, and takes no page without the time.

**Fix.** It asks the other seats through neighbours, and they sign their answers. Relayed heartbeats would not do, since a liar can replay old ones.

**Test.** `RestartedNodesTest`, `MeshClockTest.aLoneNeighbourCanNeitherForgeNorReplayTheOthersAnswers`

**Cost.** Two messages. A question is relayed once, so that liars cannot multiply it. A node that is further out was left to [restart-behind-two-links](restart-behind-two-links.md). A random walk over three relays passed that test.
