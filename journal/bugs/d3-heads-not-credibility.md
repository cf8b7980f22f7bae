# D3: notices and the lane counted seats, not credibility

**How it showed.** Four proved forkers of 16 blocked a prefix that nobody had accused. Four seats with under 8% of all credibility lifted a block, or blocked by the lane.

**Cause.** `NoticeTable` and `Attestations` took any seat's word as 1.

**Fix.** A word weighs what its sender does now (`Scales.wordOf`), against 20% of the seats, or that share of a sample's bound. This covers backing, attesting, bearing a row out, denying it, and saying that nothing is new.
With all in full credit, every count is as before. A quorum is carried by 2*f* + 1 seats in full credit, or else by 41%: liars may have all but 20, and other nodes may see a point less.
A wiped node starts with every seat in full credit, so a node that was away reads no member, and keeps no notice of its own, until it has its peers' weights.

**Tests.** `DiscreditedSeatsTest`: `fourSeats*` and `norAtANodeThatHasLostItsDisk`. `EdgeAgreementTest` still agrees at the edge, also with 19 honest seats of 100 sunk.

**Cost.** A catch-up begins to read one poll later. Honest seats that bait has sunk no longer help an agreement or a catch-up.

A starved node that goes by the lane alone uses the last weights that it had.

## Sunk liars gave themselves their weights back. Fixed

A node took its peers' median, as if at most *f* of them lied. By credibility 5 of 16 can: three that are sunk, and two in full credit. A wiped node that heard those and three honest seats took their weights, and then their false block.
So did a node that had never stopped, and had the right weights.

**Fix.** A seat weighs no more than 6 answers of 16 attest: one more than can be liars of any weight (`Sample.liarsOfAnyWeightAtMost`, `PeerWeights.limit`).
If that is less than all but *f* answers say, the few may as well be slanderers. The node then takes nothing and asks more seats. If it was away, it takes no block or lift meanwhile, and is not fresh.
Nine answers of 16 always settle it. And while the answers are so few, those of seats that have lost half their weight have no say in the debts.

**Tests.** `DiscreditedSeatsTest`: `norWhileItHearsOnlyThose`, `itIsFreshOnlyWith*`, `norCanTheyTalk*`.

**Cost.** With a bare majority in reach, *f* slanderers keep a node that was away from deciding until one more seat is back. It could not say `fresh` then anyway. In a large mesh they can make it ask a larger sample.

## Honest seats that knew no better counted with the liars (D3-two). Fixed

**How it showed.** An honest seat that is wiped too, or was away for the fall, denied no weight. With the five liars it made six, and the node took their weights and their false block.

**Fix.** An answer says whether its sender tallies. Six that do still attest a weight. Any others count only if those who attest it are, with the node, a majority of the seats (`Sample.minorityAtMost`).
So an honest majority still starts a mesh, whatever slanderers say.

**Tests.** `DiscreditedSeatsTest`: `norWhileAnHonestSeat*`, `norWhileTwoOthers*`, and for the start `slanderersCannotKeep*`.

**Cost.** One byte in such an answer. While few tally, as after an outage of all, nodes that do not know of a fall wait if no more than *f* answers show it and the others are no majority. That can happen with no liar,
if a bare majority returns and two or three of them know of a fall that the others missed. It lasts until more are back. In a large mesh, slanderers can make a start ask a larger sample.

**A bug of that fix.** The nodes that knew of the fall waited too, although they can tell which side is right. So what a node's own weights deny is not in doubt, unless the older rule doubts it too.
It takes the lower weight. Found by a developer's run of `RestartKeepsBlocksTest.althoughThePeersThatAnswer*`, which shows it.

## They were a majority with the liars (D3-many). Fixed in part

Found by the developer of D3-two's fix.

**How it showed.** Of 16, five liars, the node and three more that did not know of the fall were a majority. Their answers are those of nine honest seats that start a mesh beside three slanderers.

**Fix.** The signed confirmations tell the two apart. If any peer denies a weight that too few tallying peers attest, a node that was away takes no weights until it has [scored them itself](n3-a-fall-lost-in-a-crash.md#nobody-had-heard-them-before-a-long-outage-n3-long-fixed-in-part).
Peers cannot lower the charges that it then has, until over twice as many tally as can be liars of any weight. And in a mesh of 7 or more, seats that have lost half their weight have no say in the debts, however many answer.

**Tests.** `DiscreditedSeatsTest`: `norWhileThreeOthers*` and `norIfTheFallWas*`. `slanderersCannotKeep*` still passes.

**Cost.** While few tally, one slanderer can make each starting node read old pages before it takes or shows any block: 131 minutes of them if it is wiped.

**Left.** [The debts of a recent fall](da2-a-rescoring-takes-no-debts.md), [older falls](n1-expired-verdicts-gained-weight.md#left-n1-old), and [meshes of over 300 seats](n3-a-fall-lost-in-a-crash.md#left-n3-large).

## The node kept what it had taken. Fixed

More than *b* holders ended all doubt of a row, by the weights of that moment. Now [the doubt goes on](w3-copied-lone-block.md). Once the node has the right weights, the row vouches for nothing, and it is withdrawn
when most deny it (`#norCanLiarsSteerAWipedNode*`). Until that poll, the node's word counts as that of one more captured seat.
