# Sweeping the third core

*Status: a check. Subject: the whole design.*

## The problem

The aim is 10,000 passing seeds of 3 to 100 seats. [The first sweeps](third-core-simulator.md) had run 611, of which 17 failed, at 14 s of a core each.
Seven excuses in the judges went beyond the changed promises, and six planted bugs were not caught.

**The aim is missed.** The sweeps had three to four cores' worth of a busy machine, at the lowest priority.

## Sweeps

The core changed all the while, so each sweep ran a later build. Seeds that were still running when one was stopped are not counted, and those are the long and large ones.

| near | seeds | runs | failed | founding seats |
|---|---|--:|--:|---|
| `1a1eca8a` | 59 of the suite's 60, 740, 251, from 1002 | 131 | 2 | 3 to 28 |
| with the first fix | from 1085; 3 were cut off at 120 s of CPU | 290 | 0 | 3 to 30 |
| with the index of pages | from 1400 | 78 | 9 | 3 to 41 |
| before `3c8aaa52` | from 1470 | 142 | 2 | 3 to 30 |
| `3c8aaa52` | from 1620 | 206 | 3 | 3 to 37 |
| `3bd1d5e5` | from 1840 | 125 | 1 | 3 to 29 |
| `e122a855` | the suite's 60, and 5 earlier failures | 65 | 0 | 3 to 24 |
| `018ff69f` | from 2000, and one each at 60 and 100 seats | 214 | 1 | 3 to 100 |
| `55d3ceb6` | 15 of the suite's, from 2300, from 4000 | 560 | 4 | 3 to 97 |

That is 1,811 runs, of which 22 failed. Only 13 had over 30 founding seats.

Eight failures were the simulator's own: its disk read the index's blocks as pages. Seed 251 passes only because the seeds have been reshuffled.

## Bugs in the core

Each fix has a test that was seen to fail without it.

| seed | what happened | cause | test |
|---|---|---|---|
| 1054 | Nodes turned stale 10 s after a growth | The smaller, outgoing roster certified a claim in its last instant, and the history was emptied for want of the new certificate | `RosterChangesTest` |
| 584 | A returning node jumped a day ahead | One honest answer, two liars and itself were most of its old roster | `MeshClockTest` |
| 31 at 6 seats | `local`, `block` and none within a second of a heal | The wait for a certificate had run out on the island | `LapsesTest` |
| 1436, 1631, 1789 | **One liar started five of seven seats ten minutes behind** (1631; 1789 was not traced, and passes since) | A start took the lowest of *f* + 1 keepers | `MeshClockTest` |
| 1436 | Seats that were behind stayed so | The keepers were not most, so after a roster's proof they led nobody | `MeshClockTest` |
| 1537 | **A false block, and then every node stale** | Nodes that restarted after a retirement lacked the old weights, and found a quorum in expired verdicts | `RosterChangesTest` |
| 1621 | `repaired` before a page was synced | Gossip had put it on the shelf | `RepairTest` |
| 1867 | A block of 20.8% ended before its hold | Seats bore out any earlier time, and under 21% nobody renews | `LapsesTest` |
| 2054 | A node never said `repaired` | It had seen a log end at a page, and a fork then took its mark back | `LiarsTest` |
| 2505 | In a bare majority a renewed block was off the list for a tick | Its newer verdicts were tallied only after its end. Its `until` is still the old one until just before then | `LapsesTest` |

I first fixed 1436 only where it got stuck, and took the start behind for harmless. Seed 1631 then showed that a liar can take the majority with it.

**A hazard stays.** In 1537 the finders held their watermarks back. So the mesh's stood still, and the finding never became too late. Any other way to make enough honest seats find what the rest refuse would do the same, until the hold ends.
I know of none now. Going by *f* + 1 watermarks would end it, but would let liars and one eclipsed seat kill a true block after an outage, so I did not build that.

## Open

These fail on `55d3ceb6`. [A later page](new-seeds.md) has their causes.

| seed | what happens |
|---|---|
| 2614 | Liars bridge 8 and 8 honest seats of 19. A node turns fresh without a block whose accusers are on both sides. My guess is a replayed heartbeat, and that the judge demands what no honest node has in reach. Not confirmed |
| 2666 | A node is stale after 69 s connected. Not traced |
| 4083 | A read of a log is a 503 at its third entry, in a healed mesh. Not traced |

## Two limits, looked at again

**740.** Of 11 seats, 2 hold a retired key's last page, 7 deny it and 2 are silent. The reader gets the same answers if the 2 forged it with that key,
and if they, the silent and 2 lying deniers acknowledged it. Following the page lets a thief add entries after a rotation. Ending the log can lose an acknowledgement. So the read is a 503.
The judge has one new excuse for just that count: it then reads with a limit, and every promised entry must come.

**251.** A lone keeper that slept unawares sees what it would if all clocks had stepped ahead. Believing the clocks would let a time service end every block, so it stays. The judge does not excuse it, and no seed met it this time.

## The judges' excuses

| excuse | now |
|---|---|
| slow nodes | Gone. The core passed without it |
| 144 | A misled node's blocks must be gone once it is fresh by a roster in which their liars are no quorum. Ending the excuse as the roster arrives failed: only a fresh node ends a block |
| 31 | The mesh must have run before the holder had been back for 3 s, a redial. It was 10 s |
| 482 | A small quorum of clears stays owed past its life, while W honest seats have it in their evidence. Without any excuse seed 482 fails: 4 of 10 seats were away for 11 minutes. To lift then, every accusation would have to be kept for the whole hold |
| 455, 533 | Only a page that at most *f* honest seats keep, for the reason of 740. It was any minority |

849, and 364 and 381, stay as the design forces them.

## Speed

On the same 59 seeds, one run each, a seed went from 17.0 to 11.4 s of CPU. **That is 1.5 times, and the aim was several.** The first run carried a profiler, and the core gained other savings in between.
The shares are of a profile before and one after, on different seeds.

| change | share before | after |
|---|--:|--:|
| `Outcomes` reviews a prefix every 0.5 to 10 s, by how many there are | 12.0% | 1.7% |
| The judges keep one seam for each node, and one set for equal lists of blocks | 16.7% | 5.5% |

The later run also had transparent huge pages, which were not measured alone. What is left is flat: no method of the project has over 1.2% by itself.
I had expected a hot spot in the idle tick. It is a quarter of the time, in a dozen parts.

## Planted bugs

Each of the six needed a scenario, since random seeds seldom or never get there. No random seed outlasts a hold that is long enough for a renewal to queue.

| patch | why it had escaped |
|---|---|
| `fresh-on-a-bare-majority` | The policy's check of W seats is a second guard, so the patch now changes both. So does `current-on-one-answer`, which had stopped being caught |
| `lift-on-old-clears` | The alert carries the true time, so the patch changes that too |
| `believe-the-author` | **Now a cruder bug:** the head in an author's heartbeat is final. The first needed an honest witness with the forgery, which the judge refuses anyway. Ten seeds did not catch a middle form, in which the author's endorsement makes a head final |
| `count-only-writers`, `never-renew`, `vouch-under-other-seats` | Only the scenario was missing |

`count-heads` had stopped being caught too, and showed a hole in the liars: **their forged certificates stated no roster, so nodes ignored them,** in the scenario tests as well. With that mended, those tests still pass.

All 36 patches were then caught, each compiled by itself. Five no longer fitted the code, and were made anew. `fresh-for-a-minute` and `count-an-unshared-log` now name the invariant that breaks first. No `Check:` line was run.

## The arena

`REPMESH_CORE=3 ./repmesh arena --nodes 3000 --seeds 1 --study recovery,caught,bait,errors,promise`, before late outcomes were added. The second core's figures are those recorded in `docs/credibility.md`.

| study | second | third |
|---|---|---|
| promise: forged, lifted, attackers blocked | 0, 0, 100% | the same |
| bait: mistaken blocks | | the same in all 18 rows |
| bait: honest credibility with 10, 20, 25, 30, 50, 90% fooled | 0.996, 0.976, 0.974, 0.976, 0.971, 0.985 | 0.995, 0.973, 0.979, 0.982, 0.988, 1 |
| errors: least at 6, 10, 20% | 0.82, 0.69, 0.629 | 0.841, 0.667, 0.794 |
| recovery, minutes | 4, 14, 313, 23, 79, 730 | **5, 15, 332, 24, 80, 748** |
| caught, seconds | 0.65, 0.65, 0.65, 1.15, 2.15 | **1.65, 1.65, 1.65, 2.15, 2.65** |

The other studies were not run.
