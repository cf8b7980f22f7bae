# reboot-in-a-cut-drops-renewal

With reboot-in-a-cut-ends-renewed-local.

**Found by** a model that wrote none of the code, trying to break [the fix of restarts in a cut](restart-in-a-cut-drops-blocks.md).

**How it showed.** Three of seven seats were cut off, and renewed a block, certified or not. Two rebooted, and ended it at the earlier time.

**Cause.** After a reboot in a cut a node tallies nothing, and enforces what it saved. It saved no renewals. And newer verdicts raise no alert while a quorum waits, so it saved each quorum's first time. A third cause showed in the test: an older recalled vote hid the saved quorum.

**Fix.** A node that is not current tallies what waits again, in turns, and saves the renewals too. The newer of a recalled and a saved quorum counts.

| option | why not |
|---|---|
| Leave the alerts on | Each verdict on a waiting prefix would cost a tally, also at a node that is only late |
| Tally all before each save | With 400,000 blocks that is seconds in one step |

**Test.** `TimeInACutTest.andKeepsWhatItsSideHasRenewed`, and the two cases.

**Cost.** At most 2,048 tallies a tick, or 128 among 3,000 seats, and none while the node has unread frames. With few blocks a renewal is saved within about 3 s. With 400,000 among 3,000 seats a round takes 13 minutes, and a reboot forgets what was renewed since a block's last turn. A node that is not current writes 25 bytes for each renewal that waits.

## The limit beside it

After a reboot in a cut, a clock that is ahead ends blocks. To keep them is no safe answer for both situations: a node that boots before its network, after a week, would block last week's addresses for a whole span.
But the two did not always look the same. Where over f other seats on its side had earlier clocks, the node ignored them. Its guess now goes back to theirs, if they are most of the side (`TimeInACutTest.soDoTheRightClocksOfMoreSeatsThanCanBeLiars`). Nothing is signed by a guess.
