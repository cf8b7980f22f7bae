# rig-restart-missing: the rig's seats acknowledged a page that they never heard

**Found by** CI. `RigIT.theRigThrottlesAndRestartsItsNodeAndCountsItsMessages` once gave 11 missing blocks at a `fresh` node, and one wrong list.

**What the report showed.** All 11 were attacks that barely cross, so each needed every accuser. All were enforced in time, as `local`, and never certified. Counted from the 200 the wrong list was right, so it needed a verdict of the real node's that was acknowledged late. The simulated seats had thus missed a page that the node signed in the throttle.

**Cause.** The rig's, not the node's.

1. The throttle can stop the core's thread for its whole 4 s, which is the rig's limit on silence. All links close.
2. The node signs the waiting posts into one page, whose heartbeat is lost with the links. As they come up it sends the page alone.
3. A real holder hears every page that it stores. The rig gave receipts and put the page on its shared disk, but told its core only of pages that came with a heartbeat.
4. Usually that core then found the page on its disk. If a later heartbeat had named the page first, it had looked there already, and went on to ask simulated holders, who never answer.

| run, with the test's options | missing |
|---|--:|
| Throttled to 0.03 to 0.1 core, five runs. No page came alone | 0 |
| Throttled to 0.002. A page came alone, and was found on the disk | 0 |
| The core is never told of large pages, which are on its disk at once | 0 |
| **The same, but the first large page reaches the disk 1.5 s late,** two runs | **21; 4** |

The first of the last two names the same first two prefixes as CI did, at the same milliseconds, and the same one wrong list. Step 4 was planted, and is inferred for CI's run, of which only the report was kept.

**Fix.** The rig's core hears a page that comes alone. The planted delay was not run again with the fix, so that the fix ends it is reasoned, and not shown.

**Not done.** The rig still gives receipts without asking its core for marks, so its seats' ceilings need not cover what they acknowledge.

**Test.** None of its own: the case takes real sockets and a race. `RigIT` is unchanged.
