# Bugs of blocks that are left open

*Status: partly replaced by [only-certificates-block](only-certificates-block.md) and [ceiling](ceiling.md). Subject: blocks.*

Each has a test that shows it. The arguments are by reasoning, unless they name a run. lifted-blocks-return, retired-block-stays and stale-publishes are now [limits](../docs/limits.md).

| bug | the cure that suggests itself | what speaks against it |
|---|---|---|
| stale-in-a-cut-after-restart | Count the seats that still refill toward W | Their watermarks would pass pages that they lack, which was [fresh-before-refill](bugs/fresh-before-refill.md) |

## lifted-blocks-return

In `LateLiftsTest` a node reads the accusations 33 s late, and the clears 62 s after that. Until then it has read the same frames as if nobody had cleared. So a rule that spares this prefix also withholds a true block, for as long as the node is behind.

Two were tried:

| begin no block while the node is behind, and | in that test |
|---|---|
| W heartbeats are 10 s old | still fails |
| its evidence is partial | blocks nothing for 62 s, and then still shows the block for 145 ms, as it catches up |

A starved node that blocks nothing is worse than one that lifts late and says `stale`. Both were taken out.

## stale-nodes-differ

One node has shown a block without a certificate, and its deciding vote has since lost its weight. It meets a bare majority that never saw that vote. They agree only if it ends the block, or they begin it.

- If it ends the block, a liar has lifted one by forking.
- They get the same messages if that node is a liar, whose accomplice has just signed the vote with an old date. So if they begin it, liars have blocked a prefix with a vote that weighs nothing.
- It could have kept the state `local`. But then no bare majority would ever show `block`, though all its accusers were honest.

Each breaks one of the four promises, and to differ while `stale` only item 35 of the list.

The third was taken in the end: [only a certificate makes `block`](only-certificates-block.md), and a bare majority lists its quorums as `local`.

## retired-block-stays

The roster is known only on the small side, so it is not in force. The large side certifies a block by the roster that is.
Compare a run in which the operator publishes the same roster there a minute later, just after that block. It must then stay, as any block does when seats leave. The large side has got the same messages in both.
Only the small side knows which it was, and that may be one liar. A date in the roster would not do, since a roster can be signed long before it is published.

Once the roster is in force anywhere, such votes [count for nothing](bugs/old-roster-votes-replayed.md), and the block ends at the heal: `OneMisledNodeTest`.

## stale-publishes

A page that has reached any seat spreads without its author. One that has reached none could be held back, but its author cannot tell the two apart, and so cannot sign another in its place.
Every later verdict would wait behind it, for as long as the node is `stale`. That was [N5](bugs/n5-a-recovered-confirmation.md) in an earlier core: four of seven nodes took no verdicts.

It was built again all the same. A `stale` author gave nobody an unstored page with a confirmation: not in a round, on a new link, or in answer to a pull, a refill or a search. In `LateWordsTest`, with 7 seats:

| after 40 s alone, the author reaches | as it is | holding back |
|---|---|---|
| one seat | the page leaves | it stays, so the bug's test passes |
| three | takes verdicts | 503, which breaks item 27 |
| four, which makes W | all are fresh | not fresh in the 10 s of item 38 |

By reading, the last never ends. The others count the author only once they have the page that its heartbeat names, and it turns fresh only once they count it. So nothing is certified or lifted. The attempt was taken out.

Three more were not built:

- To name the head before that page would tell a lift that the log has no newer accusation, though the page may hold one.
- To hold it only while in a minority passes the test, but a bare majority is `stale` too. So is a neighbour that had the page when the cut began.
- A page could carry only a confirmation's hash, to be opened by a fresh node. That cures it, but takes a new format of pages, and a second round of copies before the 200.

The confirmation appears either way, and its client was told that the outcome is unknown. [Later](bugs/stale-publishes.md) the node stopped signing what is posted after the cut began.

## upgrade-losses

Old blocks have no certificate, so a disk's word is all there is. A block on f disks looks exactly like one that f liars made up.
Between f + 1 and W − f − 1 disks, it looks like the liars' together with one honest node that missed the block's lift, or was misled. `UpgradedFindingsTest.twoDisksGetNoBlockLiftOrDebtIn` demands that those get nothing in.
Wiped seats can tell these apart from intact ones that lack the block, and [now wait](bugs/upgrade-losses.md). That cures blocks only, since those end by the clock.
A debt fades only as the mesh makes progress, so to wait for it would keep the mesh `stale` for good. An old backup looks like an intact disk.

## Two seeds at 32a8cf83

**920490** is stale-nodes-differ. Five of nine seats showed a block without a certificate. A needed accuser forked, and just then one of the five changed sides. It stood by the block, and its four new neighbours never found it. None of the five was fresh.

**920060** is [stale-for-26-s](bugs/stale-for-26-s.md).
