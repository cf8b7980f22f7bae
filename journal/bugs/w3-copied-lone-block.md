# W3: liars make a lone block last, by having a second node take it

**Found by** [an independent review](../review-steering.md).

**How it showed.** One node blocks on a liar's vote that no other can get ([D7](d7-vote-at-one-node.md)). In the seconds before it withdraws, three liars of 16 tell one more node that they hold the block too.
That node blocks for the whole hold, `fresh`, and the rest do not. The block had signed verdicts of 21%, so it breaks promise 2, and not promise 3.

**Cause.** More than *b* holders both make a node take a row and end its doubt of it. They show that one honest node held it, and not that it will spread.

**Fix.** A row stays in doubt until, with this node, more than 2*b* vouch for it, or half of a sample. The honest among them then pass it on whatever the liars do.
Until then the node keeps who holds it, and withdraws it like any lone row. A row that was taken on members' word ceases to vouch when that word is gone.

**Why liars cannot lift with it.** It still takes most members, for 4 s, and evidence under 20%. Those who deny a row that was vouched for must be current, and one that holds a newer quorum denies nothing.
A current node takes what more than *b* honest members hold within a second. So only a row that at most *b* honest nodes hold can be denied so, and liars could always have had that withdrawn, by not attesting it.

**Tests.** `OneMisledNodeTest#alsoAtANodeThatTookIt*`. It also mends [L11-attested](l11-nodes-that-stay-apart.md), [L11-restarts](l11-restarts.md) and the rest of [D3](d3-heads-not-credibility.md).

**Cost.** A catch-up keeps the holders of each row until a few more members have been read. No format changes.

**Left.** From reading: liars can attest the row to another node just before its holder withdraws, and so on. Each holds it for about 5 s at a time.
