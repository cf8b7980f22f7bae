# Late and partial certificates

This is a design and its model. **None of it is in the code yet.** The words are those of [the protocol](../docs/protocol.md).

## The problem

Liars show a claim to W − 2f honest seats. They then hold a certificate that lacks only their own votes, and can complete any part of it, at any node, at any later time.
Whatever has a certificate is history, and a vote must name all its history. So liars decide what honest votes name.

| bug | the liars' move | result |
|---|---|---|
| short-drip | Each node gets another finding of one claim | No vote is met, and all are stale |
| vote-drip | The same with three long masks | No vote has room for its tips, and all are stale |
| cut-vote | Long tips without parents fill the votes | Nodes that lack the debts meet them, and certify a false block |

A cut vote that says so cures the third. The earlier model of decisions had no masks, no size of a vote and no late completion, so it showed none of them.

## The recommended rules

1. A certificate is no longer history. A seat that has one within 12 s of the claim's turn says so in a third list of its vote, **counted**, until 14 s. Of a later one it says nothing. To name is also to count.
2. A finding enters the history when W seats have counted it within 14 s; or over f current heartbeats name it, and its certificate is held; or as an ancestor; or from the node's own disk.
3. A claim's parents are its maker's tips, and whatever W − f seats have counted of claims under 20 s old.
4. A seat accepts a parent that it holds; or that over f seats, with 20% of the weight, have counted within 30 s; or whose certificate it has, which it asks of the maker after 1.5 s. It needs that parent's claim and ancestors at hand, but does not apply them.
5. A seat, whole or not, makes a join in its turn if rule 3 adds to its tips, or a tip is over 4 s old and at most f seats name it. What it has listed for a heartbeat, and no claim has as a parent, is overdue, as a block would be.
6. If its tips do not fit, a vote names its newest history of the last 10 s that does, once one claim stands for all that it covers. It states that time and the watermark of then, and is met as of then. With none, it is cut.
7. Endorsed and counted claims take turns in the vote. Those that have had the fewest bytes, this turn's included, go first.
8. In one turn of each 2 s, the maker also **adopts** as parents the tips of one random seat that are over 20 s old, and whose certificates it has. That calls for a join too.

**Why it works.** Liars move a count by f at most, and W − 2f is over f. So what one honest seat holds, every connected maker lists, and what one maker lists, every connected seat accepts.
Liars can still give one node a tip of its own. But the next honest claim covers it, with every finding that they could ever add, and no certificate is sent.
Each step stays open for longer than the one above it, so the last second of one deadline is well within the next. No count makes a seat say more, so liars cannot keep one alive, and a crowded vote only delays.

Wipes are another matter: a seat that has forgotten must not be met before it has been fresh. The model needs that rule too.

| class | change |
|---|---|
| `Vote` | Gains `counted`, and a time in place of the mark of a cut. The split in `endorsed` goes. A mask too long for its room is said in pieces |
| `Ballot` | A second counter, of seats that count or name. It needs no heartbeats |
| `Ballots` | `settle` goes by rule 2, and `take` only fills a ballot. Ballots close by the claim's turn, at 30 s, or 20 s after a certificate that was asked for |
| `ClaimFetcher`, `ClaimServer` | A certificate of an old claim that was not asked for is dropped unread. A request can name parents |
| `Endorsements`, `Turns`, `OwnFindings` | Rules 4 and 7; rules 3 and 8; rule 5 |
| `SeatVotes`, `Certification.section`, `CertifiedHistory` | Rule 6: the tips and watermarks of the last 10 s, and what a young claim covers |
| `ClaimRef` | `inBrief` goes |

**It needs a new link version,** and all nodes must change together: an older node counts nothing, and names what the others must not hold. Saved certificates stay good, if a vote without the new fields still reads.

**It costs** one more heartbeat before a block is certified, or a lift or a debt takes effect. Blocks are enforced no later. History now grows only while W seats answer, where W − f were enough for the 10 s that they stayed whole.

## The options

`scripts/model certificates` plays each option, and each rule with a broken variant. The cases are in `model/certificates/checks.py`.

## What the model leaves out

- **It is a search, not a proof.** Its liars play written moves with seeded choices. Spin does not fit: the drips need over a dozen seats, hundreds of findings and 10 s of heartbeats, and they break a deadline, not an invariant.
- Time moves in rounds of one heartbeat, with no skew and no slow node. Cuts go both ways. Two seats have a turn in each round, whatever is overdue.
- Each list of a vote holds 12 short masks or 2 long ones. A claim has any number of parents, where a real one has 128.
- Claims and their ancestors are fetched at once and for nothing. Bytes, signatures, frames and padded heartbeats cost nothing, so it says nothing of saved certificates.
- A disk has all that its node held. There are no floors, no expiry, no lifts, no forks and no weights but one debt. So the 20% in rule 4 rests on argument: without it, over f sunk seats could pass a false parent.
- A new roster has the same seats, and only voids their old signatures.
- Short masks are only made cheap. That they leave a finding uncertified behind a disputed one is not played.
