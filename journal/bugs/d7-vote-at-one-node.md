# D7: one liar had its votes counted at one node alone

**Found by** the outside checks of `237feff`.

**How it showed.** A liar gave one node a minute's back-dated pages at once, and no witness any. The first had left the node's memory before a peer pulled it, so nobody else could follow the log.
Its next vote blocked or lifted at that node alone, for as long as the hold, while all said `fresh`.

**Cause.** The node counted a log that it could not pass on, and kept the decision because its own evidence bore it out.

**Fix.** `UnsharedLogs`: each poll of heads shows how far most of the sample have each log. If this node is further, and cannot serve the page that they need next, the log counts for nothing in its tally,
nor towards keeping a lone decision. It does not matter how the page was lost. A decision that most members deny brings the next poll forward, since a large mesh polls seldom.
Liars cannot have an honest log left out that way: most of the sample must lack it, and never more logs than there can be liars.

The other way was to count a page only while the node holds all live pages before it. At 3,000 seats it holds 12 s of them, and cannot know that a witness has the rest.

**Tests.** `OneMisledNodeTest`: `aLiarCannotHave...`, `norItsClear`, `whatSuchAVoteDecides...`.

**Cost.** A poll of heads every 2 s or so at a node whose decision is denied, and ever more seldom while it leaves a log out.

**Left.** A vote that comes before the poll still decides at that node, on signed verdicts of 21%, and is withdrawn within 10 s. In an outage it was not, which is [W4](w4-lone-vote-in-an-outage.md). See also [W3](w3-copied-lone-block.md).
