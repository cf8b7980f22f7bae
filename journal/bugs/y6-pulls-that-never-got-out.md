# Y6: a node that could not send gave up on honest logs, and said fresh

Who found it was not recorded.

**How it showed.** Scaled seed 33. Liars bridged a cut for 55 s. 0.4 s after it ended, one node was cut one way: it heard, but could not send. 3.5 s later it turned `fresh` without a block whose verdicts took both sides, and which all the others had made.

**Cause.** [`WideCatchUp`](y3-fresh-as-a-bridge-ends.md) gives up on as few logs as can be liars', if no page of them comes for 1.5 s. The node had its members' heads, and all but three honest logs. Its pulls of those never got out, and it took that for pages that do not exist.
The answers from before the second cut were still recent, and new pages of the other logs kept it current.

**Fix.** Time alone gives up nothing. While only a few logs are lacking, the question for heads is put again with each pull. They are given up once the member has answered two such since the last page came, or four in all after 5 s.

**Test.** `FreshButWrongTest.aNodeThatCannotSendAsABridgedCutEndsIsNotFreshWithoutABlock`. The seed takes another course with the fix, so it shows nothing.

**Cost.** One more answer of heads a second from each member whose last few logs are lacking. Giving up takes two more round trips, mostly within the old wait. A node whose members need seconds for each answer may stay `stale` for as long as that lasts and a log cannot be pulled. No format changes.

**Left.** An answered question shows that the member hears, not that a pull arrived. A few honest logs whose pages stall for 1.5 s while questions are answered are still given up, as before.
