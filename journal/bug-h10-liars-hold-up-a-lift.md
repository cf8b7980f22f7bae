# H10: liars hold up a lift, and every node is stale. Open

**How it showed.** Above 300 seats (simulated). Honest seats cleared a block. The liars accused it anew, and so did one honest seat, which together is 20%. No node lifted.
By the rule of [T2](bug-t2-fresh-while-a-lift-waits.md) all then say `stale` and refuse confirmations, until the clears are forgotten. An attacker can get the honest accusation by attacking a sensor.

| the liars | test, marked |
|---|---|
| give no answers and hide one page, while one honest seat is dead | `SilentReportersTest.norWithOneSeatDead` |
| are most of the witnesses of one of their own logs, and leave it out of their answers. No seat is dead | `ContestsTest.liarsWhoAreMostWitnessesOfALiarsLogHoldUpNoLift` |

Fewer liars need as many more absent seats for the first, and as many more honest accusers for both.

**Cause.** A log that most of its witnesses do not speak for counts as an accuser ([T1](bug-t1-topped-up-clears.md)).

**Why no rule on the answers mends it.** Each case has a twin with the same messages, in which a lift would be false.
In the first, all the silent seats are honest, and one has an acknowledged accusation that only others among them hold. In the second, the witnesses are honest, and the log has answered them in a page that is late here.
Promise 3 comes first. And in a third twin the missing page has no accusation, so the lift is due and the node must not say `fresh`.

**To try.** None of these has been written.

- The first twin is unlikely, since keepers are private. A sample's odds would bound how many logs can have no keeper among those that answered. That lifts unless the told support is within so many seats of 20%, which liars can still arrange.
- The second twin ends if a witness passes on the page that answered it, and loses its vote if it does not.
- To say `stale` of that prefix alone would take most of the harm away. It changes what the word means to clients.
