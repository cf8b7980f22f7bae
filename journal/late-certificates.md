# Late and partial certificates

*Status: stands. Subject: blocks.*

The words are those of [the protocol](../docs/protocol.md).

## The problem

A certificate used to be W − f endorsements. Liars show a claim to W − 2f honest seats. They then hold a certificate that lacks only their own votes, and can complete any part of it, at any node, at any later time.
Whatever has a certificate is history, and a vote must name all its history. So liars decide what honest votes name.

| bug | the liars' move | result |
|---|---|---|
| short-drip | Each node gets another finding of one claim | No vote is met, and all are stale |
| vote-drip | The same with three long masks | No vote has room for its tips, and all are stale |
| cut-vote | Long tips without parents fill the votes | Nodes that lack the debts meet them, and certify a false block |

A cut vote that says so cures the third. The earlier model of decisions had no masks, no size of a vote and no late completion, so it showed none of them.

## The rules in the code

1. A seat that sees W − f seats vouch for a finding within 14 s of its claim says that it has **counted** it.
2. A certificate is W counts, or W endorsements of the whole claim, or W − f names. As before, anyone takes one at any time.
3. A maker also lists as parents what W − f seats have counted, for 20 s from that claim or from a certificate that it was sent. If W seats do not soon name such a claim, a join is due, and then overdue.
4. A seat accepts a parent that W − f seats vouch for, or that 20% of the weight has counted, if it has the ancestors at hand.
5. A vote without room names the newest earlier history that fits, with the time and the watermark of then.

**Why it works.** Liars move a count by f at most. Whatever they can complete, W − f honest seats have counted in public. So every connected maker lists it, every connected seat accepts it, and the next honest claim covers it with every finding that they could add. A certificate that they save is then worthless.

**It costs** a new link version. A certificate is half as large again, so at 3,000 seats a vote has 2.7 KiB, not 4. A claim that W seats do not endorse whole takes one more heartbeat. Blocks are enforced no later. History grows only while W seats answer, where W − f were enough for the 10 s that they stayed whole. Saved certificates of W − f endorsements count as names.

## The first design, and a second reader's attack

The first design had eight rules:

1. A certificate is no longer history. A seat that has one within 12 s of the claim's turn says so in a third list of its vote, **counted**, until 14 s. Of a later one it says nothing. To name is also to count.
2. A finding enters the history when W seats have counted it within 14 s; or over f current heartbeats name it, and its certificate is held; or as an ancestor; or from the node's own disk.
3. A claim's parents are its maker's tips, and whatever W − f seats have counted of claims under 20 s old.
4. A seat accepts a parent that it holds; or that over f seats, with 20% of the weight, have counted within 30 s; or whose certificate it has, which it asks of the maker after 1.5 s. It needs that parent's claim and ancestors at hand, but does not apply them.
5. A seat, whole or not, makes a join in its turn if rule 3 adds to its tips, or a tip is over 4 s old and at most f seats name it. What it has listed for a heartbeat, and no claim has as a parent, is overdue, as a block would be.
6. If its tips do not fit, a vote names its newest history of the last 10 s that does, once one claim stands for all that it covers. It states that time and the watermark of then, and is met as of then. With none, it is cut.
7. Endorsed and counted claims take turns in the vote. Those that have had the fewest bytes, this turn's included, go first.
8. In one turn of each 2 s, the maker also **adopts** as parents the tips of one random seat that are over 20 s old, and whose certificates it has. That calls for a join too.

A model that had not written them attacked them by reading, and then wrote the code. It found no fault in the three counts, and these around them:

| finding | what the code does |
|---|---|
| History could not be proved to another node, since it rested on what a node had heard in time. Half of rules 2, 4 and 5, and all of rule 8, made up for that, and catching up grew slower with the mesh | The W counts *are* the certificate. Catching up, saving and the recount for a new roster stay as they were |
| The model fetches ancestors for nothing. Liars can chain claims that no history holds, wait until the first ballot closes, and be the only ones to have it | Such claims are kept while open ones build on them [`ClosedClaims`] |
| An endorsement in the window's last moment is in one heartbeat, which the next can overtake | Each is repeated for 2 s |
| A seat that holds a finding, but names an earlier history, would neither count nor name it | It goes on counting it |
| Every block waited for a second round | W endorsements of a whole claim leave liars no part to choose, and make every seat count it |

Rule 7 had no broken variant, and was first left out. But honest claims with ragged masks then crowded out each other's counts: of 20,000 blocks on upgraded disks, 3,163 were certified in 40 s. With long counts first, for 2 s each, all took 12 s. The model still lets the newest go first.

## The options

This table and the first three wrong guesses are of the first design, and use its rules' numbers. `scripts/model certificates` now plays the code's rules, the rejected options, and broken variants. The cases are in `model/certificates/checks.py`.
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
- With the five rules, the model passed even without listing. Its liars still acted at the old deadline of 12 s, which is harmless under one of 14 s. At the right one, `quiet_stolen_turns` went stale on both seeds, and the overdue join came back.
- Asking more neighbours for certificates was to cure a drip of real certificates, saved through an outage. All 17 nodes still went stale (`ShortDripTest.norDoesItIfEachBitIsACertificate`). Hence listing after a certificate that was sent.

## Limits

- **The argument needs W honest seats to stay connected for some seconds after a count.** Liars can save certificates through an outage that cuts this short. Each such claim is covered once they use it, but until then nodes must fetch. A large store of them, spent at a different node each, was not played.
- The margin is thin with just W honest seats. On the everyday seeds the watermark lags by up to 10 of its 13 rounds. The first design went stale in up to 25 of 80 such runs. `scripts/model full certificates` was not run on the code's rules.
- While liars split, nodes fetch certificates that a join would have brought. The model shows that they stay fresh without.
- The deadline of counts and the date of an earlier history have no broken variant that fails. `NamedHistoryTest` checks the date.
- Nobody but their author has attacked the five rules.

## What the model leaves out

- **It is a search, not a proof.** Its liars play written moves with seeded choices. Spin does not fit: the drips need over a dozen seats, hundreds of findings and 10 s of heartbeats, and they break a deadline, not an invariant.
- Time moves in rounds of one heartbeat, with no skew and no slow node. Cuts go both ways. Two seats have a turn in each round, whatever is overdue.
- Each list of a vote holds 12 short masks or 2 long ones. A claim has any number of parents, where a real one has 128.
- Claims and their ancestors are fetched at once and for nothing. Bytes, signatures, frames and padded heartbeats cost nothing, so it says nothing of saved certificates.
- A disk has all that its node held. There are no floors, no expiry, no lifts, no forks and no weights but one debt. So the 20% in rule 4 rests on argument: without it, over f sunk seats could pass a false parent.
- A new roster has the same seats, and only voids their old signatures.
- Short masks are only made cheap. That they leave a finding uncertified behind a disputed one is not played.
