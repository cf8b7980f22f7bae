# A review of the decisions

*Status: a check. Subject: blocks.*

A model that wrote none of it read all of `certification`, `decision`, `evidence`, `credibility`, `membership`, `time` and `outcome`, and tried to steer or stop the mesh with under 20% of the keys.
All tests ran on simulated time, with one seed each. Each case below failed before its cure. None of the cures was swept or measured under load in this review.

## Forged outcomes

An endorser takes a finding that is "not new" for one that is certified already. That holds for all that merges by maximum, but quorums of confirmers merge by union, and are kept even if they are not new.
So any such finding passed that was older than the last on its prefix, or that came when the table was full. A liar could fill the table itself, with findings dated 1970.

One liar of 7 seats, with no fault, took an honest seat to a weight of 0.04 at every node, in both ways (`ForgedOutcomesTest`). Now nobody endorses one that is neither held nor new.

## Weights that depended on the order of certificates

A debt that was not new was dropped. So a liar repeated a certified debt just after its relief was claimed, but had it certified first. Running nodes dropped the repeat, while a node that restarted read the history by turns, and kept it.
That node was fresh, and held an honest seat at 0.25, and at 0.34 two minutes after its start, where all others had 1. No other seat had a reason to endorse a second relief (`LiarsTest`).

Now every debt is merged. The price is that liars who keep repeating one can delay its relief until the minute is over.

## Two more blocks on outdated weights

Both are in `StaleWeightsTest`, and both ended in a false block that was certified at all 11 nodes.

| how | cure |
|---|---|
| Four honest nodes are cut off while two liars sink. The liars go over to them, the island shows their block, and stands by it at the heal. No honest disk is wiped | A node does not stand by what it found over 2 s after a debt that it lacked was claimed |
| One liar has forked, and another has sunk. They bridge a cut to four wiped nodes, and the second forks there, so that the count of forkers is met | A heartbeat names the forkers |

The first cure is the one that [the review before](review-of-the-last-rules.md) dropped. It is needed beside the other, and not in its place.
It does not cover an island that misses a *fork*, which has no date. But a fork is the liars' own choice, so they gain nothing that they did not have before it.

If W seats are wiped and start in a cut, they turn fresh and certify such a block, and it spreads at the heal. They look like a mesh that has lost all its disks, so this went into `docs/limits.md`.

## Four ways to keep the whole mesh stale

Of 21 seats 4 lie, and 9 certify (`FrozenMeshTest`). In the first three, liars show a claim that repeats one true finding 8,192 times to just five honest seats. They then hold a certificate that lacks only their own votes, and choose when, where and for which bits to complete it. A mask with the first and the last bit takes 1 KiB.

| how | result | cure |
|---|---|---|
| Three are completed once, the oldest with another bit at each node. A vote names only two tips, so nobody fetches the third, which is a parent of every claim | all 17 stale a minute later | Tips that do not all fit take turns |
| One is completed 48 times at five nodes, with padded heartbeats. Its certificate no longer fits in a frame, so nobody can meet those five | all 17 stale 30 s later | It is served in parts |
| Three get one more bit each every 500 ms | all 17 stale while it goes on | [open](#open) |
| Once a block is overdue, every liar may claim in every turn. They give each third of the nodes another claim with a long mask and a high hash, and those fill the room for endorsements | all 17 stale while it goes on | Up to half the room goes to the older endorsements, in brief |

## Open

**cut-vote.** Being in touch assumes that an honest vote names the whole history. But a claim needs no parents, and a vote that is full names only some tips. So three long claims without parents can be all that honest votes name.
Three wiped nodes of 11, whose history is late, met those votes, turned whole without the debts, and certified the block of two sunk liars everywhere. The test holds the honest claims back, where real liars would need vote-drip.
One such claim also hides from a wiped node that it lacks the history, so that it shows a false `stale` block.

Two cures were not built, since either could stop a crowded mesh for good:

- A node that may have forgotten meets no vote that was cut. But at an upgrade all nodes are such, and their votes can be full.
- Nobody endorses a claim whose newest parent is far older than its own newest claim. But an honest claim that joins many tips takes the oldest first.

**vote-drip.** A vote that cannot name all its tips has no watermark, and liars can make three long tips anew faster than a claim joins them. Three claims hold bits for over an hour.
Each completion also leaves up to f padded heartbeats in the tip's ballot, and only the liars' rate bounds that.

Two designs were thought through, and neither was built:

- State an older watermark with the tips that it rests on. Each certified bit notes the watermark at its coming, a child inherits the oldest of what it covers, and a vote names the oldest first and states the oldest of what it leaves out. That beats three claims, but not hundreds that were saved up, since a claim has room for about 15 long parents.
- Refuse claims that repeat a subject, and certificates whose mask no honest endorser had. Liars need only many true findings for the first, and nobody knows which endorser is honest for the second.

The root is that the last f signers may choose any subset of a claim, at any later time.

## The six suspicions of the review before

| suspicion | what was done | result |
|---|---|---|
| Liars give starting nodes different times after the keepers' sleep | One run: 16 seats, 4 keepers asleep for 30 s, 9 clocks 3 s apart each, and 3 liars who tell odd and even nodes opposite things | After 10 s all were fresh, within about a second of each other, and stayed so for 50 s |
| A flooded node never says `repaired` without W seats | One run with 9 of 16 | It shows nothing: no node said so, flooded or not |
| Backdated pages spread a burst of lies over a day | Read | `LineProofs` does take a wrong verdict without a proof, and the earliest hour stands. Still suspected |
| A second power loss takes the inherited quorums | Read | Still suspected. They are also forgotten at the first certified progress, whether or not all are certified by then |
| A future stamp holds up a sweep | Read, in `Sweeps` only | Not settled |
| Items far down an offer expire unasked | Not looked into | |

## Suspected, from reading only

- A liar can have a true quorum of confirmers stated again for ever, since one that is held is endorsed. It then outlasts its 30 days, and takes room in the table.
- A liar who has saved up a half-certified debt can complete it as it forks a deciding vote. A bare majority would take that fall for one that it had missed, and end the block that it has shown.
- A lift is held against the present weights, and not against a renewal that waits under the former ones. If thousands of renewals wait, a fork could lift a block until its renewal is certified.

## Read, with nothing found

- **Floors.** A claim's floor is checked against the endorser's own minutes, and a forged parent below it is never applied.
- **Time.** Nobody endorses a turn that has yet to come, and a finding's time that overflows is too late.
- **The other kinds of finding** have no effect unless they are new, and a mask beyond a claim's end is cut.
- **Tips** always have a ballot, so no certificate makes a node throw.
- **Votes under an old roster** are counted against the seats in force, or the outgoing ones for 10 s.
