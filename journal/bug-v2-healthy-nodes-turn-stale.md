# V2, V3: healthy nodes turn stale for some seconds

**How it showed.** Above 300 seats, in a slow or busy mesh, connected nodes said `stale` for 2 to 16 s, and refused confirmations. No answer was wrong.

- **V2.** Liars top up old clears while the accusers are away.
- **V3.** A few seats stop, or cannot write, while a prefix lacks only so many.

**Cause.** It is the price of [T2](bug-t2-fresh-while-a-lift-waits.md) and [T5](bug-t5-fresh-while-a-block-waits.md). Until the holders have told for the absent, a node cannot know whether it owes a change, and it is stale after 8 s of that.
The holders were slow, and nothing said when they were done, so a node sat out the longest that they could take.

**Fix.** Holders have [early turns](bug-t5-fresh-while-a-block-waits.md#the-block-was-late). And each page says whether its author is **prompt**: it lacks no page of the silent logs that it witnesses, and has nothing left to tell
for any that it holds. A log is spoken for once most of its witnesses that still speak are prompt. A seat that cannot write says it when it is asked for its last page.

**Tests,** of V3. `SilentReportersTest.seatsThatStopMakeNoHealthyNodeStale`; `HeldBackPromisesTest.aSeatWhoseDiskIsFullMakesNoHealthyNodeStale`.

**Cost.** A bit in `news` and a byte in `LastPage` (`repmesh/15`). Older pages are still valid.

## What is left. Open

- `HeldBackPromisesTest.toppedUpClearsMakeNoHealthyNodeStale` is still marked. Its wait now ends after 5.4 s. But ten seats of 26 stop at once there, and the others' next pages then take 8 s. It fails the same with no clear at all.
  **Tried:** to ask each silent member for its last page as soon as it falls silent. The question to all seats still came a round trip too late. What is left to try is to send a draft to stand-ins sooner.
- So V2 is not fixed. With only the accusers paused, 0.5 s more delay is on the edge (`aWaitForPausedAccusersMakesNoHealthyNodeStale`, marked). One or two nodes of 15 turn stale, so the test tries five delays, lest it pass by luck.
  What tipped it is the rule that [dates a wait from a silence of the wide majority](bug-y3-fresh-as-a-bridge-ends.md): six paused seats silence a sample of 15 for up to 7.7 s, until the census has answered, which looks just like a short cut.
  Without that rule the test passes. But one node's lag comes within 0.1 s of the limit with no help from it, and a fresh node with a late lift is worse.
- Witnesses are not prompt if they are short of CPU, have used up their early turns, or always have something to tell. The old wait then applies. That is likely in a large mesh that is both slow and busy.
- Liars can [keep a lift waiting](bug-h10-liars-hold-up-a-lift.md).

**Seeds that look like it, and were not traced.** On `c213eaf7`, `simulate --profile scaled --seeds 1 --nodes 20`: a node turns stale 8 s after accusers are lost. On `ef3bce42`, scaled seed 33: eight do, as two cuts heal.
