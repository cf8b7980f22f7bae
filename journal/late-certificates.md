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
A figure "of 80" is of 20 seeds at 7, 11, 16 and 21 seats. Those in this table are from before the model had volunteers, overdue joins and rule 8.

| option | counterexample | runs |
|---|---|---|
| A cut vote does not say so | `cut_vote`: a false block | 29 of 80 |
| It says so, as now | `vote_drip`, `short_drip`: stale. `new_roster`: old certificates in their last second empty the histories | 80 of 80 each |
| That, with masks of one run and 256 bits | `short_drip` | 80 of 80 |
| **Vouching:** a certificate lets a seat vouch, for four old ones at once, and W current vouchers make history | It beats both drips. But in `crowd`, W − f seats vouch for an old claim while newer certificates fill the others' room. Liars add the last votes for another finding at each node, and no vote is met | 80 of 80 |
| The same | `flood`: six new claims a heartbeat give each node more tips than it can name | 80 of 80 |
| Vouching, and makers prove their parents | `crowd` | 80 of 80 |
| The three counts on endorsements, with no new list | `fooled_seat`: one mistaken seat and the liars pass a false parent | 80 of 80 |
| Without rule 1's deadline | `burst`: 200 old certificates fill the votes | 80 of 80 |
| Without rule 2's names | `late_seat`: nobody catches up in a quiet mesh | 40 of 80 |
| Without rule 3 | `private_tips`: each tip waits for its holder's turn | 78 of 80 |
| Rule 4 with one more seat | `poison`: honest claims wait for certificates to be sent | 60 of 80 |
| Without rule 4's certificates, or with joins by whole seats only | `restart_all`: stale | 49 of 80 each |
| Short masks in place of rule 6 | `flood` | 80 of 80 |
| Rule 6 without its time | `falls_behind`: a fresh node lacks a block | 7 of 80 |

Rule 7 and the exact deadlines have no broken variant.

## Wrong guesses

- Rules 1 to 7 passed on two seeds. On 80, `restart_all` left fresh nodes apart 4 times, since a tip that few hold waited for its holder's turn. At 3,000 seats that is 12 minutes. Hence rule 8.
- `poison` made the mesh stale once in 80, when no honest seat had a turn for four heartbeats. Hence the overdue join.
- `cut_vote` first took 3 of 7 seats down, and both cures gave the false block in all 20 runs. The other three and the liar are W − f but not W, so the debt never entered a history, as it does now. That is the cost named above, and such a debt was never due. The play now leaves W seats up.

## Where the recommended rules still fail

None of these gave a false block, or a fresh node that lacked what was due.

| case | result |
|---|---|
| `lossy_split`: just W honest seats, liars who split, and a tenth of heartbeats skipped | Some node is stale in 25 of 80 runs. With short masks it is 15, and with a watermark that waits for W votes to be heard and not met, 3 |
| `stolen_turns`: just W honest seats, steady blocks, and splitting liars first in every turn | Some node is stale in 12 of 80 runs |
| `quiet_stolen_turns`, `flood` and `decoys`, which hold on the everyday seeds | Stale in 5 and 1 of 80 runs, and a cut vote in 1. So `scripts/model full certificates` fails these three cases |
| `restart_all` and `decoys` at 51 seats, before overdue joins | The last node took up to 25 s to be fresh, and in 1 of 6 runs fresh nodes differed for over 10 s. Liars who name old tips dilute rule 8, so expect worse in a larger mesh |

The margin is thin because a private tip takes about three heartbeats to cover, and a watermark waits for that twice. Nobody but their author has attacked these rules yet.

## What the model leaves out

- **It is a search, not a proof.** Its liars play written moves with seeded choices. Spin does not fit: the drips need over a dozen seats, hundreds of findings and 10 s of heartbeats, and they break a deadline, not an invariant.
- Time moves in rounds of one heartbeat, with no skew and no slow node. Cuts go both ways. Two seats have a turn in each round, whatever is overdue.
- Each list of a vote holds 12 short masks or 2 long ones. A claim has any number of parents, where a real one has 128.
- Claims and their ancestors are fetched at once and for nothing. Bytes, signatures, frames and padded heartbeats cost nothing, so it says nothing of saved certificates.
- A disk has all that its node held. There are no floors, no expiry, no lifts, no forks and no weights but one debt. So the 20% in rule 4 rests on argument: without it, over f sunk seats could pass a false parent.
- A new roster has the same seats, and only voids their old signatures.
- Short masks are only made cheap. That they leave a finding uncertified behind a disputed one is not played.
