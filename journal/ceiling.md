# Freshness rests on a ceiling

*Status: stands. Subject: blocks.*

The rules are in [the protocol](../docs/protocol/freshness.md).

## The problem

A node was `fresh` on the watermarks of W seats, and a watermark covered only what was in its seat's reach. Nothing made one seat see all the pages of an acknowledged quorum together.
Four classes patched parts of that, and three holes were left. Each was played on simulated time:

| hole | what happened | test |
|---|---|---|
| [pages-withheld-after-a-cut](bugs/idle-seats-hide-split-quorum.md) | A liar bridged two sides, and then carried nothing for 10 s. All forgot what they were owed | `RelayedHeartbeatsTest` |
| three groups | Two liars of 11 carried each group's page to the next group only. All three pages were acknowledged, and nine nodes were `fresh` without the block | `BridgedGroupsTest`, `simulate --scenario three-sides` |
| [a refill that gives up](bugs/fresh-before-refill.md) | After a minute without an answer, wiped seats called themselves whole | `LostPagesTest` |

## The options

Only the last was built. The others were weighed by arithmetic and reasoning.

| option | why not |
|---|---|
| Each heartbeat lists all its seat's pages | 190 Mbit/s at each of 3,000 nodes. The old rule listed 32 logs in turn, and so missed most |
| A ceiling is a time, and lists only the logs that lag | A liar signs two heartbeats with one stamp, so that its log lags everywhere but at the maker. That spoils every honest turn |
| Page numbers modulo 256, completed from the receiver's own | A liar shows the maker 128 pages more than the others, and a seat that refills can read none |
| The checkpoint is the ceiling | Its heads have hashes: 108 kB at 3,000 seats, and a sync of the marks for each. Twice a second that is 1.7 Mbit/s, for hashes that the argument does not use |
| A message of its own, relayed as checkpoints are | It would spread only by witnesses and pulls. In a ring or a star, freshness would be slower than the heartbeats that it rests on |
| W seats must name the same ceiling | A lying maker splits them, and a heartbeat must name four. Counting each seat by its own ceiling needs two |
| **Page numbers in the maker's heartbeat, as a difference** | |

**Marks, not receipts.** The first build noted each receipt. Then W − f honest seats could have found a quorum in pages that were never acknowledged, and a node be `fresh` without it, which the old rule forbade.
Marks cover those too. They are saved already, and include the author's own pages. The price is that a long backlog, at a heal, holds ceiling times back until it has spread. A tail has four pages, so there is none today.

## The model

`scripts/model full certificates` plays each case 80 times, at 7, 11, 16 and 21 seats. No run of the eleven plays broke the rules. A broken variant fails in so many of its 80:

| broken | fails | by |
|---|--:|---|
| no ceiling | 80 | fresh without the block |
| W − 1 ceiling times | 60 | the same |
| f watermarks | 80 | the same |
| a block is owed only from when it is found | 60 | the same |
| a wipe takes the marks | 80 | the same |
| a refill gives up | 80 | the same |
| a page is given up once all seats but one lack it | 80 | the same |
| pages expire by the clock | 80 | the same |
| only an operator gives a page up | 80 | stale after a wipe of all |
| marks move beyond a gap | 80 | stale, by a liar who skips a page |

**The model found the fourth row in our first draft.** At a heal the covered time jumps ahead in the moment in which the block is found. So the watermark must stay at the covered time from before.

It leaves out rosters, forks, lifts, differences and the spare turns.

## What went wrong

- **Over f watermarks need every honest seat to be right, where W needed only some.** Two old faults had hidden behind that.
  A seat dropped a quorum as ended while an outage was still undecided, and never found it again (`DisputedOutagesTest`). It now keeps it until the outage is settled.
  And a block that only some disks carry is in no page (`NewKeysForAllTest`). Such a seat now states no ceiling time, and W heartbeats must have one.
- We first let a key state times only once it had learnt its marks. Where most keys are new nobody can teach them, and the mesh stayed `stale`.
- A holder took a page with any stamp. One from the future would have been marked, and listed by no maker, so one liar could have stopped the mesh for good.
- A maker listed the last page that it had heard, even an expired one that no other node could get. [Two liars could stop the mesh for good](trying-the-three-cures.md#the-ceiling).
- We meant the ceiling to replace `PageFlow` too. It cannot: a node that refills is `fresh` without pages, so promise 4 needs its own rule. That is now a few lines of `Freshness`.

- A watermark waits for a ceiling, so it is about a second older. With 50,000 lifts waiting, that passed the 5 s at which a node refuses bursts (`SplitLiftsTest`). That bound is now 1.25 s later.
  To date a finding by its page's stamp would win the second back, and was not built.

## One owner

`Freshness.isFresh()` was not the condition `fresh`: `Pool` added five tests, in a getter that could review prefixes and call the enforcers. Now `sync.Freshness` owns the condition and the state of the evidence, and publishes one immutable status with their deadlines.
One thing differs. A node that is paused while it syncs answers 503 until its next tick, where the getter used to end the syncing itself.

## The cost at 3,000 seats

`./repmesh bench rig --nodes 3000 --warmup 10 --seconds 15 --json`, in turn on a quiet 32-core AMD EPYC VM. Every run kept every promise. The rig called itself slightly late in two runs of each.

| | cores | Mbit/s in | p99 to `block`, s |
|---|---|---|---|
| `44783acd` | 1.65, 1.57, 1.61 | 72.2, 73.5, 70.1 | 2.18, 1.99, 2.08 |
| `86165ee4` | 1.62, 1.65, 1.60 | 73.2, 69.8, 70.2 | 2.24, 2.35, 2.11 |

CPU and traffic are within the old range. The median p99 is 0.16 s higher, and just outside it. The later commit also has the new rules for logs, blocks and rosters, so **the ceiling was not measured by itself.**
By arithmetic its times take 77 bytes of each heartbeat, where the newest pages took 80, and the ceilings 0.1 Mbit/s.
The rig's seats all have the same pages and the same times, so it says nothing of how old watermarks get among real nodes.

## The price

A marked page that no seat in reach has keeps that seat's ceiling times back. Three old tests wiped seven of eleven seats in a cut, and expected them to be `fresh`. They now need an operator's word first.
A mark has no stamp, so that holds even for a page that has long expired, until a life and a hold after the start. To save each mark's age would end that, and was left out since it takes a lost page and over 20% of the seats.

The smaller side of a cut can now turn `fresh` on the larger side's word, though liars withhold their watermarks. A quorum that needs its own unacknowledged pages then comes a moment after that.
