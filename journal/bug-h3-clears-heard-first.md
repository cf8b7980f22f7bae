# H3: one node that heard the clears first let liars lift a block everywhere

**How it showed.** Above 300 seats. One node heard topped-up clears before the accusations that had made the block. Liars sent notices for the clears, and all 81 honest engines of 100 lifted, with no answer given.

**Cause.** Only a node that held the block waited for the answers before it backed a lift. This one backed it at once. With the liars' notices that is more than can be lies, which every node follows.

**Fix.** Where accusers may be quiet, no node backs clears before the 3 s are over. If it has the evidence of a block by then, it waits for the answers too (`OwnTally.answeredElsewhereMillis`).

**Test.** `ContestsTest.aNodeThatHeardTheClearsFirstBacksNoLiftBeforeTheAnswers`.

**Cost.** Above 300 seats, nodes agree on clears at the edge of the threshold up to 3 s later, also where nothing is blocked.

**What is left. Open.** That one node does not block until the quiet accusations are told, and does not count the wait as lag (`andItBlocksUntilThenOrKnowsThatItIsBehind`, marked).
To make it block first would bring back, at every node that returns, each block that was made and lifted while it was away.
