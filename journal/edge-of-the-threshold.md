# The edge of the threshold

*Status: deleted design. Subject: blocks.*

## The problem

Weights differ a little between nodes, so at any bar there is a prefix that one node has above it and
another below. A block is held for an hour, so the two would disagree for an hour. We knew this from
reasoning; nothing had to fail first.

## Options

| option | why not, or what it costs |
|---|---|
| Block at 21%, and follow anyone's notice at 20% | A liar's notice moves the edge to 20%: 20.00% here, 19.99% there. Not built. |
| Follow only a quorum of notices | Every block would cost a notice from most seats, several times its evidence. Not built. |
| Bracha's broadcast, started only by a node that is left behind | An ordinary block costs a few calls. One at the edge costs one second per node. Chosen. |

Each node keeps, per prefix, the time of the newest attack quorum and of the newest clear quorum. Both
only rise. Snapshots, lifts and expiry are all about these two numbers, so one agreement serves them
all, and runs only for a time that would change the outcome.

Three smaller choices:

- **Notices are kept beside the verdicts**, at most two per seat, prefix and stance, and are paid for
  from the same allowance. A separate bounded queue would let a liar silence the lottery with a call
  that one node keeps and another drops.
- **A node at 22% does not answer a second.** Otherwise one liar's second on any blocked prefix would
  draw one from every seat.
- **A node that is behind finds no quorum.** After a cut it would weigh new verdicts with old weights,
  and could block alone. Marking such blocks as provisional would show them and then take them back.

## What failed

All figures are simulated: 17 honest pools and 3 liars, with tallies of both stances kept within a
point of the threshold, drifting weights, hostile notices and forks. A seed fails if for 10 s on end
some nodes block and some do not.

    scripts/mvn -pl core test -Dtest=AgreementTest -Dseeds=1500

| version | seeds that fail | longest split |
|---|---|---|
| a lift waits 3 s, or 7 s if contested, from when the node holds the clear quorum | 35 of 600 | 19.5 s |
| the wait runs from when newer clears reach 20% | 7 of 600 | not noted |
| a new block waits less, and the lottery takes 2 s instead of 2.5 | 6 of 1,500 | 12.2 s |
| a node asks again although it has seconded an earlier time | 5 of 1,500 | 11.9 s |

The wrong guess was that damping and agreement could be designed apart. The wait for a lift came on top
of the 4 s of an agreement, so they now overlap.

The last row was a real hole. A node seconded an old attack quorum that beat its own clear quorum, and
then waited. The others held a newer clear quorum and a newer attack quorum, so they had no reason to
answer or to speak.

By `ef00eb2` a node waited 2 s before it seconded, to spare an overloaded mesh, and nobody had run the
sweep again. In the traces, three or more opposite quorums, each seen by only some nodes, came within
10 s, so that each split began before the last had ended.

| version | seeds that fail | longest split |
|---|---|---|
| `ef00eb2` | 14 of 1,500 | 18.9 s |
| no lottery and no wait once a prefix is past its first lift | 2 of 2,000 | 31.9 s |
| and a notice is dropped only if it is no later than one already heard | 0 of 4,000 | 8.2 s |
| the same, with no wait for the first lift either | 0 of 4,000 | 8.2 s |
| the third row, and each seed also with direct questions (below) | 0 of 10,000 | 8.4 s |

The waits only save notices, and contested prefixes are few, so there they can go. The fourth row would
cost a call from every seat for each ordinary lift and gains nothing. The 32 s was another bug, which the
first change only uncovered ([which](bugs-found.md#at-the-edge-of-the-threshold)). What is left is the 7 s
that a contested lift waits. The everyday suite runs the first 40 seeds.

## What the simulator found

Six of 10,000 seeds on 57ed41f ended with a lone block (`./repmesh simulate --seeds N --trace`).

| seeds | cause | now |
|---|---|---|
| 1553, 4572, 6203 | One node saved a block, and a power loss everywhere took the liar's deciding vote. | A recent quorum from the node's own disk must be borne out by peers or by the news. |
| 423 | Nodes that were briefly behind caught up after a change of roster, and threw away the old floor with their history of weights. | Only a node that was stale throws it away. |
| 7348 | The one node that counted a forker's vote had a full disk, so it could not call. | It tells its sample directly. At first it took the block back. |
| 2960 | Under a flood, nodes with 2 KiB for evidence had so many loose bounds to recount that a lift waited behind them. | Cases with a quorum or a notice go first, and reading is bounded by work. |

Two more, 3216 and 9147 of a later sweep, were no fault of the agreement. The late nodes had the evidence
and the call, and blocked the moment that anyone asked them. Their review had waited behind a flood's.
With the lanes taking turns 9147 passed on that commit, and 3216 failed later in another way: a node with
2 KiB for evidence was still syncing after 17 s.

## Giving up a block

We had two such rules, and read both as a liar would.

- **A block that rested on a forker** was taken back if no call had come in 7 s. Any accuser could set
  that off by forking, wherever calls were slow, which is a lift without a quorum. Nor did it stop a
  liar who added a call to its vote. It is gone: the node tells its sample, which needs no disk, and the
  others follow as they would a call.
- **A recent block from the node's own disk** is dropped unless *f* peers or the news bear it out. At
  least 2*f* + 1 answer, so it takes two honest ones that lack it, whatever liars say. It stays. Liars can
  do the opposite, and keep a lone block alive by bearing it out. They can also move its `since`.

## What an agreement costs

On 300 overloaded nodes, one that was late made every seat second each block ([overload](overload.md)).

| option | outcome |
|---|---|
| A late node asks its private sample first, and one that is behind never asks for seconds | Chosen. With one of 41 pools short of a verdict, seconds fall from 41 to 0 (simulated, `DoubtsTest`). It also reaches a node whose weights are far too low. |
| A notice's time goes as a step from the one before | Chosen. 11 bytes become 6 in a page of many notices within 2 s (`NoticeTest`). |
| Hold at *f* + 1 seconds, since logs reach everyone anyway | A quarter of the notices. Not built: *f* changes with the roster, and liars could time their seconds to split the mesh on that. |
| Only as many second as are needed, by lottery | About half. Not built: it adds a wait, and those who stay silent must file every second to know that they may. |
| Holders never answer a lone second, and leave it to the sample | Not built: it needs 60% of the seats in reach, and a liar would call at 20% instead. |

So honest lag no longer costs notices, but liars can still draw one from every seat for a block. A liar's
call at 20.5% looks exactly like that of an honest node that sees 21%, and we found no way to answer it
with less than a fixed share of the seats. At 3,000 seats that is 18 to 33 kB a block for each node
(extrapolated). The rig does not model it.

## Weights that drift

Nodes hear the same confirmations at different moments, with different says, and score a few claims
differently. Errors fade by half in 3 hours, so the differences add up. A fresh node now takes its
sample's median for the closed minutes and for the charges. Open minutes are left alone: a snapshot that
is a moment old would undo what the node has just learned of a liar.

Simulated: `./repmesh simulate --scenario long-random --nodes 8 --seeds 1..12`, with all evidence in
memory and a probe that was not kept. It took the most by which any tally could differ between two fresh
nodes for 10 s on end.

| version | worst run | median run | runs over 1 point | runs that never reach 0.05 |
|---|---|---|---|---|
| before | 1.08 points | 0.50 | 3 | 1 |
| with the median of closed minutes | 0.86 | 0.33 | 0 | 4 |

These runs last about 15 minutes, of which 11 are open, so they understate the gain. The difference is
now bounded by what 11 minutes can bring, not by a point. In meshes of over 32 seats it was not measured.

### Open minutes

Seed 2376 on `e52352c` showed that 11 minutes can bring too much. In a mesh of 8 seats, three errors that
one node lacked were worth 1.5 points ([how it lost them](bugs-found.md#at-the-edge-of-the-threshold)).

| option | outcome |
|---|---|
| Second a call from under 20% | Liars could then block. Not built. |
| A peer that is replaying shows no open counts | Not built: a fresh peer's snapshot can also be a moment older than an outcome. |
| Take the median of a count once neither it nor the node's own has moved between two comparisons, 3 s or more apart | Chosen, for up to 32 seats. It does not ask how the difference arose, and what a node has just learned stays. |

With the change on that commit, the node loses the same three errors at 360 s and has them back by 370 s.
The same three verdicts come at 662 s, and nobody blocks (simulated).

We also compared each node's weights with the median, over about 30 runs of `long-random` at 8 nodes, with
a probe that was not kept. It could not leave out hostile and cut-off nodes, and showed no clear change:
0.68% of its samples had been over a point off for 15 s before, and 0.57% after.
