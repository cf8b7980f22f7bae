# The mesh's time, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/time.md), [as they stood](README.md) at `eb5c5eb4`.

Running nodes keep the mesh's time by their uptimes, and a node that starts takes a time that over f of them have reached, and over f have not passed. If they are not most, and all but f doubt a jump of under a minute, it takes them to have slept, as far as most clocks agree. Wherever the time takes over f seats, they must also hold 20% of the weight. A time from the clocks is only proposed until most seats agree. A linked seat that is slow to answer is asked only every 1.5 s.
While most seats answer, it goes forward to what over f keep who took their time, or had most seats agree with it or most clocks reach it, under the roster in force. And a node that is ahead of most stands still. It never falls below the newest certificate's, or the time that the node saves beside its key every 2 s while most seats agree, unless that was taken under an earlier roster.
A node that does not know the time signs nothing. It shows its saved blocks by its clock, and judges them and its sensor's verdicts again once it knows.

If the last keepers doubted a jump of under a week, the time's answers carry that **doubt** for a week, and a node takes what over f seats state. Earlier blocks, allows, denies and the node's own verdicts last longer by what the time may have gained, and their answers are stale once they may have ended.
A clock that is behind its node's saved time counts as 2 s after that. If it is over a minute behind, it goes along with the other clocks.
While any seat is silent, a time that is over 20 minutes beyond what this node, or over f seats, have saved takes a wide majority of the clocks that have a say. Nor is one taken that half the clocks have passed by a minute, while the silent could bear those out.
If a start skips over a minute beyond those disks, that **outage** is open until the clocks of W seats are within a minute of the time, or the floor has passed it. It is saved with the time, and a node takes what over f seats state. While a sampled clock denies it, all seats are asked. What over f of the answering clocks deny, and no W bear out, is a doubt, in whole minutes. A further start adds to an open outage, but what was made after the first gains no more than the later ones have skipped. For a life after it, tallies are partial, and answers that rest only on them are stale.
A node that asks all seats in vain also asks those that have no link, and have not answered through their cell for 10 s, each through one neighbour, which charges it for that: twice a second 16 seats, and 4 more for each answer by which this way outdoes the cells. A relay that lacks that link, and has links to under half the seats, passes the question to one random neighbour, up to 8 in a row, and charges its sender for them all. Such an answer is signed with the question's nonce, and counts if it comes within 2 s.
