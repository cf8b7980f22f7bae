# D3: notices and the lane counted seats, not credibility

**How it showed.** Four proved forkers of 16 blocked a prefix that nobody had accused. Four seats with under 8% of all credibility lifted a block, or blocked by the lane.

**Cause.** `NoticeTable` and `Attestations` took any seat's word as 1.

**Fix.** A word weighs what its sender does now (`Scales.wordOf`), against 20% of the seats, or that share of a sample's bound. This covers backing, attesting, bearing a row out, denying it, and saying that nothing is new.
With all in full credit, every count is as before. A quorum is carried by 2*f* + 1 seats in full credit, or else by 41%: liars may have all but 20, and other nodes may see a point less.
A wiped node starts with every seat in full credit, so a node that was away reads no member, and keeps no notice of its own, until it has its peers' weights.

**Tests.** `DiscreditedSeatsTest`: `fourSeats*` and `norAtANodeThatHasLostItsDisk`. `EdgeAgreementTest` still agrees at the edge, also with 19 honest seats of 100 sunk.

**Cost.** A catch-up begins to read one poll later. Honest seats that bait has sunk no longer help an agreement or a catch-up.

**Left.** A node with no weights takes its peers' median. If only a bare majority answers and most of those lie, it gets their weights. By the answers alone, it sees just what it would if they were honest, and the others slandered them.
Not tried: the signed confirmations behind a fall would tell the two apart. A node could keep the falls that its own replay finds, and read older pages for the rest.
A starved node that goes by the lane alone uses the last weights that it had.
`DiscreditedSeatsTest#norWhileItHearsOnlyThose` shows the first, marked as expected to fail. A rule that took the lowest weights in that case would let three slanderers stop all blocks at such a node.

## The node kept what it had taken. Fixed

More than *b* holders ended all doubt of a row, by the weights of that moment. Now [the doubt goes on](bug-w3-copied-lone-block.md). Once the node has the right weights, the row vouches for nothing, and it is withdrawn
when most deny it (`#norCanLiarsSteerAWipedNode*`). Until that poll, the node's word counts as that of one more captured seat.
