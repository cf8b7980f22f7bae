# TL2: a lift that waited for absent seats was forgotten

Found by an independent tester of lifts, on real processes.

**How it showed.** Of 11 honest seats, four were dead, and three cleared a block over 11 s. The lift waited at stale nodes ([D9-late](d9-both-sides-fresh.md#liars-topped-up-a-clear-on-the-larger-side)).
635 s after the first clear, all seven said `fresh` and still blocked.

**Cause.** D9's fix made a wait that can outlast its evidence. Only the tally knew of it, and the tally drops clears of that age.

**Fix.** Once such clears are a verdict's life old, `SecondLook` takes them over as a withheld lift. That keeps the node stale, is saved, and is counted again from the logs when seats return.

**Tests.** `HiddenAccusationsTest.theyStayStaleOnceTheClearsHaveLeftTheTally` fails without the fix. No test restarts a node during the wait. With liars bridging a cut for 740 s, the larger side kept its block; that was simulated once, and is too slow for the suite.

**Cost.** D9-late's staleness now lasts as long as the known issues say. Once the tally has dropped the clears, the lift takes a recount.
