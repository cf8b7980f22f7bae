# J3: absent liars hold up a recount's lift, and every node is stale. Fixed in part

Found by an independent reviewer of R4's fix, in the simulator.

**How it shows.** Simulated, 33 seats. Seven honest seats clear a block, one accuses again, and all stop before anyone has tallied. All 27 honest seats come back, and six liars stay away.
Every node keeps the block, says `stale` and takes no confirmation. By the code that lasts until an absent seat is back or the block ends, up to 70 minutes. Before [R4's fix](r4-pages-that-liars-hid.md) they lifted it and were fresh.

**Cause.** Above 32 seats an acknowledged page may have only two honest holders. So with two seats away, a recount takes each absent log for an accuser. Six and one are a quorum.
It is [H10](h10-liars-hold-up-a-lift.md) for recounts: the liars could have outdone the clears by accusing. Seats that are merely dead do the same.

**What was mended.**

- A lift [that was owed](v18-a-true-lift-waits-for-absent-seats.md) is made: the clears are 21% and *f* seats, and the others did not accuse within 10 s of them.
- The absent and the newer accusers must be 21% in full credit, as in H10, where 20% was enough.

**Tests.** `OwedLiftsTest.liarsWhoStayAway*` and `norOneThatTheyCouldNotHaveOutdone`. Both fail without the fix.

## What is left. Open

The case above, whose clears are a bare quorum: `SteeredRecountTest.norDoLiarsWhoStayAwayFromALargerMesh`, marked as expected to fail.
Six of its seven clears may be liars', and the six absent seats may be honest and have accused. `OwedLiftsTest.butSixAbsentSeatsMayHaveRenewedTheBlock` is that world: their seals reached only each other and the liars.

| tried | result |
|---|---|
| Withhold nothing for absent seats that may all be liars, as before R4's fix | The test passes, and `butSixAbsentSeats*` lifts falsely. That is worse |
| A seal waits for most of the seats up to 300 seats, not 32 | The test passes. But at 300 seats each page then goes to 151 disks in place of 16 witnesses and its keepers, and the bug stays above that. `IslandVerdictTest` fails in its set-up, which needs the island's 200. No other test was run |

**Left to try.** The two worlds differ in one thing that no recount asks for: honest witnesses hold the drafts of the hidden pages. To ask would mend the test, but not the bug, since liars can leave such drafts too.
To say `stale` of that prefix alone would take most of the harm away, and change what the word means to clients.
