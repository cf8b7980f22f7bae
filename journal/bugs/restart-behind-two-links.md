# restart-behind-two-links

**Found by** the model that fixed [restart-behind-one-link](restart-behind-one-link.md).

**How it showed.** A node that restarted at the end of a line stayed `stale`, and got no new block.

**Cause.** A question for the time was relayed only once.

**Fix.** A question lists its relays, and walks on from one that has links to under half the seats. Flooding would reach further, and let a liar multiply its messages. A walk is one copy, and its sender is charged for the longest way.

**Test.** `RestartedNodesTest.aNodeAtTheEndOfALineTakesTheMeshsTimeAndNotItsClocks`, `aMeshThatRestartsIntoARingIsFresh`

**Cost.** A question for a dead seat can take eight hops. Seats that are further off, or answer after 2 s, are not heard.
