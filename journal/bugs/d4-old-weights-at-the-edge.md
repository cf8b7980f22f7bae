# D4: discredited liars kept their weight at the edge

**Found by** the outside checks of `237feff`.

**How it showed.** Nine minutes after they sank, 3 liars and one weak honest clear lifted a block. After any restart, old forkers had a certain vote on every prefix.

**Cause.** A claim on a prefix that had a row was judged by the highest weights of 11 minutes. `Scales.start` gave every forker its weight back.

**Fix.** Claims are judged by the highest weights of the last 20 to 35 s, always. The grant is gone, and a node that was away forgets its own past weights as soon as it has its peers'.

**Tests.** `DiscreditedSeatsTest`: `liarsWhoWereSunk*` and `aRestartOfOneNode*`.

**Cost.** A quorum that one node found long ago, on weights that have fallen since, can no longer spread.

**What it uncovered.** A block that one node had made with a forker's vote used to spread after a restart, and is now withdrawn. In seed 46 of 7 nodes, that node turned fresh with it first, since members deny only once they
have been current since its start. A node without a tally is now not fresh while most members lack one of its lone rows (`DecisionLaneTest#aSavedBlockThatMostMembersLack*`). Unless its evidence could carry the row, it also gives the members that have yet to answer half a second (`DecisionCheckpointTest#theFirstFewAnswers*`). A row that only later answers deny is still withdrawn at a fresh node, if they come from members that [were out of reach](late-answers-at-a-start.md).

## The last 20 to 35 s. Fixed

**How it showed.** Liars who had sunk five seconds before lifted a block with one weak honest clear.

**Fix.** Old weights go only with old verdicts. A claim is judged by the highest weights since the last verdict of its stance, by its stamp or its arrival, whichever is later.
The past is kept to the instant of each fall. A node that had the fall later than the others waits only 3 s beyond its lag for their notices, and then withdraws.

**Tests.** `DiscreditedSeatsTest#norCanLiarsWhoHaveOnlyJustBeenSunk`, `EdgeAgreementTest#liarsWhoHaveJust*` and `#aBlockOnVotesThatCameAfterTheFall*`.

**Cost.** A quorum that a few nodes found just before a fall of over a point was withdrawn if the prefix got another verdict meanwhile. That was [S37](s37-a-later-verdict-undid-a-block.md).

**Left.** For 20 s a forker is taken to have voted on prefixes whose verdicts are all from before the proof. That gives liars nothing: they could have cast those very votes a moment earlier, in full credit.
