# The edge of the threshold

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

Seeds 409, 447, 639, 901 and 1204 still fail. In the traces that we read, three or more opposite
quorums, each seen by only some nodes, came within 10 s, so that each split began before the last had
ended. A shorter wait for a lift would help, and would let a contest flap sooner. The everyday suite
runs the first 40 seeds.

## What the simulator found

Six of 10,000 seeds on 57ed41f ended with a lone block (`./repmesh simulate --seeds N --trace`).

| seeds | cause | now |
|---|---|---|
| 1553, 4572, 6203 | One node saved a block, and a power loss everywhere took the liar's deciding vote. | A recent quorum from the node's own disk must be borne out by peers or by the news. |
| 423 | Nodes that were briefly behind caught up after a change of roster, and threw away the old floor with their history of weights. | Only a node that was stale throws it away. |
| 7348 | The one node that counted a forker's vote had a full disk, so it could not call. | It takes the block back after 7 s. |
| 2960 | Under a flood, nodes with 2 KiB for evidence had so many loose bounds to recount that a lift waited behind them. | Cases with a quorum or a notice go first, and reading is bounded by work. |

Taking a block back bends the rule that only expiry or clears lift one. We chose that over an hour of
disagreement; it needs a proved fork and no call from anyone.
