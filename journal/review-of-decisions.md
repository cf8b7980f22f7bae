# A review of the decisions

A model that wrote none of it read all of `certification`, `decision`, `evidence`, `credibility`, `membership`, `time` and `outcome`, and tried to steer or stop the mesh with under 20% of the keys.
All tests ran on simulated time, with one seed each. Each cure below has a test that failed first. None of the cures was swept or measured under load in this review.

## Forged outcomes

An endorser takes a finding that is "not new" for one that is certified already. That holds for all that merges by maximum, but quorums of confirmers merge by union, and are kept even if they are not new.
So any such finding passed that was older than the last on its prefix, or that came when the table was full. A liar could fill the table itself, with findings dated 1970.

One liar of 7 seats, with no fault, took an honest seat to a weight of 0.04 at every node, in both ways (`ForgedOutcomesTest`). Now nobody endorses one that is neither held nor new.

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

**vote-drip.** A vote that cannot name all its tips has no watermark, and liars can make three long tips anew faster than a claim joins them. Three claims hold bits for over an hour.
Each completion also leaves up to f padded heartbeats in the tip's ballot, and only the liars' rate bounds that.

Two designs were thought through, and neither was built:

- State an older watermark with the tips that it rests on. Each certified bit notes the watermark at its coming, a child inherits the oldest of what it covers, and a vote names the oldest first and states the oldest of what it leaves out. That beats three claims, but not hundreds that were saved up, since a claim has room for about 15 long parents.
- Refuse claims that repeat a subject, and certificates whose mask no honest endorser had. Liars need only many true findings for the first, and nobody knows which endorser is honest for the second.

The root is that the last f signers may choose any subset of a claim, at any later time.
