# V2, V3: healthy nodes turn stale for some seconds. Open

**How it shows.** Above 300 seats, in a slow or busy mesh, connected nodes say `stale` for 2 to 6 s, and refuse confirmations. No answer is wrong.

- **V2.** Liars top up old clears while the accusers are away.
- **V3.** A few seats stop while a prefix lacks only so many.

**Cause.** It is the price of [T2](bug-t2-fresh-while-a-lift-waits.md) and [T5](bug-t5-fresh-while-a-block-waits.md). Until the holders have told for the absent, a node cannot know whether it owes a change, and it is stale after 8 s of that.

**Tests.** Both marked: `HeldBackPromisesTest.toppedUpClearsMakeNoHealthyNodeStale`, `SilentReportersTest.seatsThatStopMakeNoHealthyNodeStale`.

**Not fixed.** To stay fresh meanwhile is T2 and T5 again. Only quicker holders can mend it, as for [H6](bug-h6-fresh-without-the-last-seconds.md).
