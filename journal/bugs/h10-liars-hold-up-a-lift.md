# H10: liars hold up a lift, and every node is stale. Fixed in part

Found by an independent reviewer, in the simulator.

**How it showed.** Above 300 seats (simulated). Honest seats cleared a block. The liars accused it anew, and so did one honest seat, which together is 20%. No node lifted.
By the rule of [T2](t2-fresh-while-a-lift-waits.md) all then say `stale` and refuse confirmations, until the clears are forgotten.
The liars hid a page while one seat was dead, or were most of the witnesses of one of their own logs and left it out of their answers.

**Cause.** A log that is in doubt counts as an accuser ([T1](t1-topped-up-clears.md)), and the sum was held against 20%. But a block takes some node that finds 21%.

**Fix.** A lift waits only if the told accusers, the logs in doubt and the forkers come to 21% at full weight. Under that no node can find a quorum, whatever the pages hold.

**Tests.** `SilentReportersTest.norWithOneSeatDead` and `ContestsTest.liarsWhoAreMostWitnessesOfALiarsLogHoldUpNoLift`.

`DecisionEngineTest.aLiftWaitsForTheWitnesses*` demanded the wait at 20%: 70 accusers and 10 silent logs of 400 seats, two of whose three witnesses never answer.
If those logs hold nothing, promise 33 owes the lift. If they all accuse, promise 31 owes no block. So only the lift is right in both.
That test now demands the wait in three cases at 21%, and `butNotIfThoseLogsCouldMakeNoQuorum` demands the lift in three under it, the old one among them.

## What is left. Open

Liars who hide pages still hold up a lift **if they could have outdone it by accusing**: over 1% of the seats must be honest and have accused since the clears, where one seat was enough.
Dead seats count toward that while their pages are unread, or if liars are most of their witnesses. An attacker can get the accusations by attacking so many sensors.
Every node is then `stale`, as before (`SilentReportersTest.norIfTheyCouldHaveOutdoneTheClearsByAccusing`, marked). Since T1's last fix this needs no dead seat.

A node sees the same in three cases: the hidden pages are liars'; they are honest and make a quorum, and their holders are away or lie; they are honest and make none.
In the second it must not lift, and in the third it must not be `fresh` without the lift. `LyingWitnessesTest` has both.
In `ContestsTest`, `norIfTheyCannotBeFetched` (marked) and `witnessesThatLieDoNotOutvote*` differ only in the seats' numbers and demand the opposite, so no code passes both.

- **Tried.** A log stopped counting as an accuser once every holder in reach had been asked for its pages in vain, and witnesses that lack pages were overlooked. The marked test of `SilentReportersTest` passed.
  Six cases of other tests failed, each by a lift that must wait: `norIfOnlyAKeeperHolds*` and `aLiftWaitsForPagesThatTheWitnessesLack*` there, and `witnessesThatSpeakForAPageThatAccuses*` and `ifThePageAccusesNothing*` in `LyingWitnessesTest`. It is not in the code.
- To go by the odds that some private keeper has answered would rule the last two out. But the keepers of a log are slow to answer just because they hold it, and [they can be found](l6-keepers-that-are-captured.md). That is T1 again, so it was not built.
- To have a witness pass on the page that answered it no longer helps: liars can hide a page instead.
- **To try.** To say `stale` of that prefix alone would take most of the harm away. It changes what the word means to clients.
