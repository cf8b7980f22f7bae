# H3: one node that heard the clears first let liars lift a block everywhere

**Found by** [an independent review](../review-held-back.md).

**How it showed.** Above 300 seats. One node heard topped-up clears before the accusations that had made the block. Liars sent notices for the clears, and all 81 honest engines of 100 lifted, with no answer given.

**Cause.** Only a node that held the block waited for the answers before it backed a lift. This one backed it at once. With the liars' notices that is more than can be lies, which every node follows.

**Fix.** Where accusers may be quiet, no node backs clears before the 3 s are over. If it has the evidence of a block by then, it waits for the answers too (`OwnTally.answeredElsewhereMillis`).

**Test.** `ContestsTest.aNodeThatHeardTheClearsFirstBacksNoLiftBeforeTheAnswers`.

**Cost.** Above 300 seats, nodes agree on clears at the edge of the threshold up to 3 s later, also where nothing is blocked.

## That node said `fresh` without the block

**Cause.** Clears that find no block lead at once, with no answer. The node then lacked the block until the quiet accusations were told, and did not count that as a wait.

**Fix.** A node remembers that clears came to lead unanswered. Once it has the evidence of a block too, it counts the time until the answers as lag, as a node that holds the block does
(`OwnTally.reviewUnanswered`). Every node then reviews the prefix, so that the answers are given. A node that returns has the lift from its sample before it tallies, and waits for nothing.

**Tests.** `ContestsTest.andItBlocksUntilThenOrKnowsThatItIsBehind` and `ifTheBlockComesMuchLaterItKnowsThatItIsBehindUntilTheAnswers`.

**Cost.** Such a node is stale if the answers take over 8 s.

**Tried, and undone.** To let clears that come first wait 3 s, so that the node blocks. Every node then blocked for seconds on quorums that were complete only after newer clears (scaled seeds 63 and 83).

**By reading.** Until the answers, that node still shows its peers a row in which the clears lead. A peer that has those clears waits for the answers all the same.
