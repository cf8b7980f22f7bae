# V2, V3: healthy nodes turn stale for some seconds

**Found by** an independent check on real processes.

**How it showed.** Above 300 seats, in a slow or busy mesh, connected nodes said `stale` for 2 to 16 s, and refused confirmations. No answer was wrong.

- **V2.** Liars top up old clears while the accusers are away.
- **V3.** A few seats stop, or cannot write, while a prefix lacks only so many.

**Cause.** It is the price of [T2](t2-fresh-while-a-lift-waits.md) and [T5](t5-fresh-while-a-block-waits.md). Until the holders have told for the absent, a node cannot know whether it owes a change, and it is stale after 8 s of that.
The holders were slow, and nothing said when they were done, so a node sat out the longest that they could take.

**Fix.** Holders have [early turns](t5-fresh-while-a-block-waits.md#the-block-was-late). And each page says whether its author is **prompt**: it lacks no page of the silent logs that it witnesses, and has nothing left to tell
for any that it holds. A log is spoken for once most of its witnesses that still speak are prompt. A seat that cannot write says it when it is asked for its last page.

**Tests,** of V3. `SilentReportersTest.seatsThatStopMakeNoHealthyNodeStale`; `HeldBackPromisesTest.aSeatWhoseDiskIsFullMakesNoHealthyNodeStale`.

**Cost.** A bit in `news` and a byte in `LastPage` (`repmesh/15`). Older pages are still valid.

## What is left. Open

- `HeldBackPromisesTest.toppedUpClearsMakeNoHealthyNodeStale` is still marked. Its wait now ends after 5.4 s. But ten seats of 26 stop at once there, and the others' next pages then take 8 s. It fails the same with no clear at all.
  **Tried:** to ask each silent member for its last page as soon as it falls silent. The question to all seats still came a round trip too late. What is left to try is to send a draft to stand-ins sooner.
- So V2 is not fixed. With only the accusers paused, 0.5 s more delay is on the edge (`aWaitForPausedAccusersMakesNoHealthyNodeStale`). One or two nodes of 15 turned stale, so the test tries five delays, lest it pass by luck.
  It has passed since `3b04ce38` at the latest, and is no longer marked. Which change did that was not traced, so it may still be luck.
  What tipped it is the rule that [dates a wait from a silence of the wide majority](y3-fresh-as-a-bridge-ends.md): six paused seats silence a sample of 15 for up to 7.7 s, until the census has answered, which looks just like a short cut.
  Without that rule the test passes. But one node's lag comes within 0.1 s of the limit with no help from it, and a fresh node with a late lift is worse.
- Witnesses are not prompt if they are short of CPU, have used up their early turns, or always have something to tell. The old wait then applies. That is likely in a large mesh that is both slow and busy.
- Liars can [keep a lift waiting](h10-liars-hold-up-a-lift.md).

## Two seeds, traced and fixed

**Seats that are lost one after another** (`simulate --profile scaled --seeds 1 --nodes 20` on `c213eaf7`). One bit spoke for all the logs that a witness holds. The witnesses had told all for two lost seats, but a third fell silent before their next pages, so those said "not prompt", and the wait for the first two went on.
A page now says up to what time its author is prompt. It costs up to two bytes of `news` (`repmesh/15`). Test: `KeepingUpTest.seatsThatDieOneAfterAnother...`, with 150 ms of added delay.
With 300 ms the same case still turns nodes stale, so it belongs to what is left above. To seal a page as soon as a witness turns prompt was tried too: it helped less, cost pages, and was left out.

**Two cuts that left a bare majority for 5 s** (scaled seed 33 on `b72dba15`). As they healed, a wait was [dated from their start](y3-fresh-as-a-bridge-ends.md). That rightly made nodes say `stale`. But they also ceased to run as fresh nodes, and caught up anew, which a bare majority must not need.
How a node runs now goes by the latest time up to which it has been current. What it says, and tells its peers, goes by the dated wait as before. Test: `KeepingUpTest.aBareMajorityKeepsUp...`.

## Three more seeds

Each broke `A_CONNECTED_NODE_IS_FRESH` (promise 38), and none is among those that CI runs. All pass on `dff8de2e`, which proves nothing: a change of `core` reshuffles the seeds.

| `simulate` | commit | what happened |
|---|---|---|
| `--nodes 7 --seeds 21` | `63d2ea59` | Traced: the cause of seed 33, in a small mesh. The rest of it was [V17](v17-stale-for-a-lift-after-a-short-cut.md) |
| `--profile scaled --seeds 36` | `b72dba15` | At 93 s node 5 was stale, 20 s after a restart and 6 s after a cut of 6 of 19 seats had changed |
| `--profile scaled --seeds 69` | `b72dba15` | At 57.5 s node 5 was stale, just after a full disk, a suspension and a cut had ended |

Traced on `b72dba15`, the last two have the cause of seed 33, and its test is theirs. As a cut ended, a wait was dated back by 2.6 s and by 5.4 s, and the node ceased to run as a fresh one.
It had been current 5.4 s and 2.6 s before, which is what counts now.

## A clear that is older than a life

Found by a reviewer, with `simulate --nodes 6 --seeds 84` on `9704369d`. Traced, and no fix was tried. `FailingSeedsTest` runs that seed, and is expected to fail.

Verdicts live for 37 s there. A seat crashed as it logged a clear, and came back 43 s later. Its clear completed a quorum that was already older than a life, so the second look took the lift over as withheld (`Recounts.tick`).
All five other nodes said `stale` for the 3 s that the lift waited (promise 38). No answer was wrong. With the usual life, the clears must be over ten minutes old as they come.
