# Quicker and cheaper certificates

*Status: stands. Subject: blocks.*

## The problem

Among 100 seats a block took 0.94 s at the median and 1.6 s at the p99 on free cores, of which tallying was 1 ms. The rest was timers: the gap between pages, twice, the turn, and the core's rests.
Among 3,000, votes and certificates took 87 thousandths of a core (mcore), and heartbeats' sections a third of the relay's bytes.

## How it was measured

- **Simulated:** 100 whole cores on simulated time, with 27 ms a hop for the wire and the rest, 20 posts a second at each seat, and 50 blocks a second that one verdict decides. The claims of ten seats are lost. Time is to `block` at the last node. It has no queues, and all seats agree.
- **The rig:** `bench rig --traffic steady --warmup 20 --seconds 45`, on four cores of a machine whose load was 45 to 90, with JFR's samples of CPU time. A signature took 65 µs there. Other changes landed between the runs, so only a method's own samples compare.

Each figure is of one run.

## Each change

| change | commit | its gain |
|---|---|---|
| Ballots in flat arrays, and one sum for equal votes | `63114003` | With the next row and the last: counting took 26 mcore in the rig at 1,000 seats, and takes 15 with twice as many claims. They were not profiled apart. The simulated run is the same to the millisecond |
| A ballot closes once a child covers it | `368be649` | It had kept every heartbeat alive for 30 s. The rig's peak fell from 820 to about 720 MiB, but other changes came in between |
| Claim as the turn begins; endorse and count just before signing | `ce9c3657` | Simulated p50 and p99: from 746 and 1,176 ms to 736 and 1,116 |
| Spare turns | `6a10b5b6` | To 676 and 986 ms, for 8 claims a second in place of 4 |
| Sections as pieces of the one before | `bd756c67` | The rig at 1,000 takes 21 Mbit/s for 24.5, though spare turns make votes longer. A bundle among 100 has one or two items, so it gains nothing there |
| Under 12 signatures are checked in turn | `fe152fbf` | Not measured apart. Handing over had cost 7.5 mcore among 100 |
| No heartbeat beside a page that is due or being synced | `278b3272` | In `CertificateCostTest`, with pages 670 ms apart and syncs of 100 ms, 10 of 29 pages had one, and none has. It grew with a node's lateness |
| While storing is slow, a gap with a heartbeat in it is twice the usual one at least | `55073199` | By arithmetic, one of 700 ms cost 1.9 times the signatures of one of 650. It was not measured on a late mesh of that size. To allow no gap over 650 ms, or none from there to 1,300 at any size, failed `SlowReplicationTest` |
| A heartbeat's membership is decoded once | `add39bfc` | It had been decoded for each claim that the vote named, and by four parts besides |

The rig at 100 seats now has a p50 of 629 ms and a p99 of 933. An earlier profile had 697 and 1,087, on a quieter machine.

## More claims

| option | outcome |
|---|---|
| Two claimants in each turn | Not built. It takes as many claims as spare turns, and saves only the wasted turns, not the wait for the next |
| Turns of 125 ms | In the model, with 4 turns a round for 2, `lossy_split` went stale in 1 of 20 runs. With twice the room for short masks, which is about what a real vote has, it did in none |
| A second seat claims if it has seen no claim of its findings | Not built. Liars with the turns could show each seat another claim that it endorses, and nobody would step in |
| **A spare turn, which is used only while all is well** | Built. Under any stress honest seats claim just as the model has them. Liars gain one slot, for masks of 16 bytes. The model has no spare turns; the simulator's liars use them |

On 14 real nodes, before spare turns, 74% of the claims with debts were certified whole at first, and 81% of those without. So keeping debts apart would gain little in a prompt mesh.

## The gap between pages

| gap, ms | bundles, ms | simulated p50, p99 | the rig at 1,000: p50, p99 | cores | Mbit/s |
|--:|--:|---|---|--:|--:|
| 650 | 110; the rig 63 | 1,086; 1,489 | 985; 1,479 | 0.76 | 21 |
| 400 | the same | 786; 1,096 | 741; 1,081 | 0.87 | 24 |
| 400 | 55 | 712; 1,026 | | | |

The rig's second run had a gap of 434 ms, since receipts still set a least gap. Half of what it added was signatures.
By those runs a gap of 400 ms would cost over 0.35 core more among 3,000, which is all that a node may take. So **the gap stays at 650 ms from 163 seats on, and 1 s is missed there.** On 32 idle cores the rig at 3,000 had a p50 of 1.09 s and a p99 of 1.8 s, at `6514bbb5`.
By the table, 1 s takes a gap of about 350 ms and bundles 55 ms apart, and so cheaper signatures.
A page's signature is made and checked only in `SignedHead`, so that is the place to change.

A longer gap does not help a crowded machine. `bench burst --nodes 100` fills 32 cores, and had a p99 of 5.1 s with 250 pages a second, and the same with 150.

## A late mesh

22 real nodes on four cores had a p99 of 10 s. One of them heard 1.7 claims a second, against 5 among 14 nodes, and signed 2 heartbeats a second, against 8.5. So claims and pages do level off, and spare turns go unused.
But its votes had 590 bytes at the median, against 230. And 38 of 48 claims had a progress, on which seats differ: 13 of those were certified whole at first, against 6 of the other 10. That is not mended.

## Simulator seeds

With the changes up to `747cde5d`, 4 of seeds 1100201 to 1100300 failed. Before, [5 of 200 did](bugs/liar-says-it-slept.md#the-rest-of-that-sweep).

| seed | what happened |
|---|---|
| 1100213 | The judge, as in 1100180: a retired key that said `stale` ended a block at its `until` |
| 1100218 | Eight rosters came within 9 s, and all turned `stale`. Only the trace was read |
| 1100224, 1100276 | Not traced: among three seats, a roster or freshness took too long, as in two of the earlier seeds |

Later, `simulate --scenario weightless-liars --nodes 11 --seeds 1..6` failed seeds 5 and 6, at `0c61cda8` too: a node was still `stale` 17 s after the heal. Those are the seeds in which 5 of 11 seats fork and are retired. A closing takes 7, and the liars sign none, so by [the rules](../docs/protocol/rosters.md#force) only a forced roster goes on. The scenario was older than that rule. Its operator now forces the roster in just that case, and seeds 1 to 8 pass.

A later sweep of about 700 seeds, from 4801000 and 4805000, failed seven:

| seed | what happened |
|---|---|
| 4801365, 4805039 | [A stale node enforced a lifted block](bugs/closing-revives-lifted-block.md). Fixed |
| 4801535, 4801548 | [Rosters in a row](bugs/rosters-in-a-row.md). Fixed |
| 4801125, 4801595 | Among three seats, one had a new key and another had lost power. The second cannot tell that from a rollback, and its status asks for `repmesh recover`, which the simulator's operator does not run. By reading the traces |
| 4801583 | The judge. The node had missed a change, and liars had since taken two of its seven seats, which is [a limit](../docs/limits.md). With one honest verdict they were 24% of that roster. The judge counts only f of them |

### A fork stalls a forced roster

At `7f1aa480` seeds 6, 15, 16, 23 and 24 of `weightless-liars` among 11 fail, with a node still `stale`. Only seed 6 is traced. The forced roster has six seats, so its closing takes five. Four of them have marked one branch of a retired key's fork, and two the other.

`ClosingRows.propose` closes the log of a key that is given up at the maker's own mark. It returns before the last resort for a split log, which ends it ahead of the fork. A seat objects to a head that is off its own chain. So every proposal has two objections or four, where one is allowed. It was the same after 29 s, and no later rule changes that.

As a trial, we let such a log take that last resort too. Seed 6 then passes. That is not in the code: it came too late for the model and the last check, and nobody has shown that it keeps every acknowledged page that the survivors hold. It was [fixed later](bugs/fork-stalls-a-forced-roster.md) in another way.

## Wrong guesses

- That the first simulated runs showed the changes to gain nothing. All seats had begun to post together, so their pages came in step, and every variant had the same worst block.
- That a seat should endorse as a page arrives. Its endorsement is heard only with its next heartbeat, so to look again just before signing does the same with no further event.

## Not built

- **Certificates of votes alone.** That needs another hash of the sections, beside the one that saved certificates have. Pieces leave out what heartbeats share, which is most of the rest.
- **Pages in step with the turns,** which would save the wait for a turn. Every node would then do a whole gap's work at once, and on shared cores all at the same moment.
- **A heartbeat for each new endorsement.** It gains 0.5 s among 100, but nearly triples the signatures.
