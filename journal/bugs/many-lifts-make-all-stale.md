# many-lifts-make-all-stale: lifts were admitted faster than they could be certified

**Found by** a model that wrote none of the code, pushing seven nodes to their limits.

**How it showed.** 200,000 blocks were cleared at the rate at which they had been made. All nodes were `stale` for 80 s, and the last lift came 67 s after the last 200. With two nodes down, 400,000 waiting lifts filled a heap of 1 GiB.

**Cause.** A claim took 2,048 lifts, against 8,192 blocks. A lift stayed in the queue of recent ones for 4 s though only its certificate was missing, and a look at one that rested counted as a review. Waiting lifts were no sign of overload. Each kept two hash maps.

**Fix.** Lifts beyond their reserved quarter take the room that blocks leave in a claim. A proven lift leaves the queue, and only reviews count against its budget. A lift that has waited 2 s for a review, or for a certificate that it is owed, brings 429s as a block does. Its confidences stay encoded.

**Cost.** A tick may review half as many lifts again.

**Test.** `BacklogOfLiftsTest.blocksAreLiftedAsFastAsTheyWereMadeAndNobodyTurnsStale`.
