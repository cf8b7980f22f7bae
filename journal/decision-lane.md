# The decision lane

*Status: deleted design. Subject: blocks.*

## The problem

In the first design a node's decisions were as late as its evidence. A node that fell behind broke promise 2, which is how the
run of 1,000 failed, and a wiped one needed 152 s. A block could arise in six ways, there were nine ways to sync, and seven notions
of being behind. Most of the late bugs of that design were in the seams between them. `52a0110` is that version, and `300271d` the
last that has it.

## What replaced it

| | before | now |
|---|---|---|
| a block arises by | tally, seconds, a doubt's answers, a snapshot, the disk, a reprieve | one merge, called from three places in `DecisionEngine`, and at a start |
| nodes compare by | catch-up, periodic comparison, doubts, returning seats, calls | one loop, `DecisionLane` |
| behind means | arrears, starvation, levelling, progress, a lease, lost scratch, 30 s cut off | one lag, `Freshness`; and the evidence's own, which only says whether the node tallies |

Heads and credibility still come by a poll of their own. A median needs over twice as many answers as there can be liars, which is 111
of 128, and the lane gets by with 32 members. Putting them in one loop would have meant reading decisions from all 128.

## How a node learns what its peers hold

None of the losers here was built. The figures are arithmetic, for 3,000 seats.

| option | why not, or what it costs |
|---|---|
| Digests of slices of the table, with every probe | Quorum times differ between nodes by a little, and 70 to 6,600 rows change each second, so the digests would seldom match |
| Read changes from a few peers, then ask all 128 about each row that is lacking | Four liars in a row are too likely, so "a few" is 13 or more. And a claim that was refuted once is never sent again, so the node cannot tell when it has become due, short of asking about it for ever |
| All changes from all 128 | 1.7 Mbit/s on the standard traffic, and 68 when 400,000 prefixes cross |
| **All changes from the first 32 of the sample, and keep the rows in which each is ahead** | Chosen. A quarter of that. One question and one answer; a peer's silence on a row is its denial. Of 32, up to 23 can be liars, so it takes 24, and the lane widens when too few answer |

Keeping peers' rows takes memory that liars choose, so each member has a quota, and is not read further while it is over half of it. That would
deadlock a catch-up if members sent their tables in different orders. So a long reading goes in the order of the prefixes, which is the same everywhere.

A node is current by the lane as of the time that more members than can be liars were current *and had nothing that it lacks*. One of them is honest. No
row need be looked at for that: each member has a queue of its rows that would change a state here, and counts as of just before the oldest.

A member's word on how current it is may itself come from its lane. That cannot go round in a circle, since each step takes a minimum and only a tally moves the time on.

### Room in a flood

Half a quota was 0.3 s of the largest flood. A member that had to wait fell further behind, and then had still more rows that the others had not shown. With answers of up to 0.6 s, a node that had only the lane
stood still for as long as the flood lasted (`LaneInAFloodTest`, simulated: 6,600 rows a second, 32 members).

| option | why, or why not |
|---|---|
| Ask the others by prefix | A new message, and liars' rows would be asked of everyone. Not built |
| A larger quota always | Liars would fill it at every node. Not built |
| **One more row for each member, for each that the lane has lately brought,** up to 60,000 | Liars alone bring none, and a node that tallies hardly any. The worst lag was 1.8 s, and 2.8 s with members 1.5 s apart |

A long reading still scans the table at 16,384 rows an answer. With answers of up to 1 s the lag reached 11 s, and a node that started 10 s into the flood, with answers of up to 0.6 s, stayed 6 to 9 s behind.

## Calls are gone

A node's changes are read by about 32 others, so each is a call already. That took away the lottery, the call notice and the special path for a node that cannot write. Notices
are left for what used to be seconds, and an ordinary block costs none.

A sample of a handful, as the scaled simulator has, may leave a lone holder with no honest reader. So a node also shows its sample those of its decisions that too few of them hold.
It knows which, since it needs that to withdraw.

## One rule for withdrawing

There were two, one for the instant of a change of roster and one for a block from the node's own disk, each with timers of its own. Now a decision is withdrawn if
no more members hold it than can be liars, most have denied it for 4 s, and its evidence here does not reach the floor by the roster in force. It does not ask how that came about.

## Renewals

A block's quorum time rises for as long as accusers come. Were each rise sent, and each reader to count again on hearing of it, every live block would go round once a second.

| option | outcome |
|---|---|
| Raise to the highest claim that the own tally bears out | It converges, but a liar's claim makes the whole mesh send the row |
| Keep every claim that is over 3 s ahead | A member that has just counted everything again is ahead on every block, and would be over its quota for minutes |
| **While the time can still rise, ignore a lead of under half a life. Send it once more when it is final** | Chosen. A block that is renewed every second is sent 4 to 9 times in a life (`DecisionLaneTest`) |

`until` may now trail the verdicts by a quarter of a life in any mesh. In small ones it was a minute.

## Stale after 8 s

The first design stayed fresh for 30 s of a cut, and needed a detector of starvation to tell that from being slow. Now fresh means current, whatever the cause. The price is that a cut or pause
of 8 to 30 s refuses confirmations, which it did not.

## A sample cannot count to a half

The scaled simulator failed 25 of 1,200 seeds on the old code, and 19 of them for one reason. "Most seats answer me" was read off a bare majority of the sample, which was drawn again until it was lucky. At 3,000
seats anything from 40% to 60% could look like either. Now the sample settles it only beyond doubt, and in between a census takes in more seats, up to all. That costs dials in an outage of over a fifth.

## What failed, and wrong guesses

- **The first build failed 43 of 100 seeds,** all for one bug that the old code had once had too: verdicts under the floor were not taken off a prefix's shortfall, so clears that came one by one never lifted. The next four of 300 were
  the same after a retirement.
- We expected the edge of the threshold to be the hard part, since the old agreement had taken five versions. It passed 1,500 of 1,500 hovering seeds as first written
  (`scripts/mvn -pl core test -Dtest=EdgeAgreementTest -Dseeds=1500`, simulated).
- We thought that a lift's wait was part of a prefix's state. It belongs to the own tally alone: the clear time is merged once the wait is over. Only then is the state a function of the two times.
  That was half right. A lift that the sample attests can come from beyond a cut, so it must wait as well, before it is merged.
- We took a late lift for a timer that had been set while the evidence lagged, and made it fire as soon as that caught up (`55c037ce`). The seed still failed, for another reason, and the change had
  cut short the accusers' time to answer after a stall. It is taken out.
- We expected to end with less code. `core` had 19,300 lines at `52a0110`, 28,900 once the first design's bugs were mended, and has 27,000 now. The lane removed less than telling less has added.
- A block is taken at the first moment that enough members attest it, when all but one of them may lie. Taking `since` as an order statistic let a liar set it to 1970. It is now the latest that any of them gives.
