# X4: three scaled seeds failed

Who found it was not recorded.

**How it showed.** On `6d40f8ea`, `simulate --profile scaled --seeds 1..120` failed three seeds. All were traced on that core.

| seed | what happened | cause |
|---|---|---|
| 79 | 10 s after a cut had healed, no node had lifted a block. All said `stale` | below |
| 74 | A connected node turned `stale`, after 5 of 30 seats were cut off | [V3](v2-healthy-nodes-turn-stale.md): it waited 12 s for the absent to be spoken for, on a prefix that had just turned warm |
| 100 | The same, after the disk of one seat of 8 had filled | V3, for 8 s |

**Cause of 79.** Two minutes before the cut, a liar had left a log that some nodes claimed and nobody could serve. The others had pulled it in vain ever since.
No side of the cut could tally. When it healed, each of them began a catch-up with a new [budget](d1-stalled-catch-up.md), and waited 8 s for that same log. Too few tallied meanwhile to make a lift, or a block.

**Fix.** `MissingPages` remembers for how long it has pulled each log in vain from the same page. A catch-up that lacks only logs which have stood for over 8 s gives them a second.
The time between two polls counts for 4 s at most, since it may have passed in a cut.

**Tests.** `StalledCatchUpTest.afterACutNobodyWaitsAgainForALogThatItCouldNeverGet`, `MissingPagesTest`. With this change alone, seed 79 takes the same course and lifts in 7.6 s.
They replace `FailingSeedsTest`, whose seeds any change of `core` sends another way.

**Cost.** None measured.

**Left.** A node that has restarted, or has polled under four times since the liar began, still spends D1's budget once ([F1](f1-a-log-seconded-after-a-cut.md)): 8 s, or 24 s if pages trickle in. It says `stale` meanwhile unless its sample is current.
It cannot tell that log from an honest one with the accusations that outdo a lift, and promise 3 comes first.
