# J3: absent liars hold up a recount's lift, and every node is stale. Open

**How it shows.** Simulated, 33 seats. Seven honest seats clear a block, one accuses again, and all stop before anyone has tallied. All 27 honest seats come back, and six liars stay away.
Every node keeps the block, says `stale` and takes no confirmation. By the code that lasts until an absent seat is back or the block ends, up to 70 minutes. Before [R4's fix](bug-r4-pages-that-liars-hid.md) they lifted it and were fresh.

**Cause.** Above 32 seats an acknowledged page may have only two honest holders. So with two seats away, a recount takes each absent log for an accuser. Six and one are a quorum.
It is [H10](bug-h10-liars-hold-up-a-lift.md) for recounts: the liars could have outdone the clears by accusing. Seats that are merely dead do the same.

**Why R4's fix stays.** The nodes see the same if the six are honest and have accused, and their pages are with each other and with liars who hide them. To lift then breaks promise 3, which comes first.

**Test.** `SteeredRecountTest.norDoLiarsWhoStayAwayFromALargerMesh`, marked as expected to fail.

**To try.** Nothing was built. The sum is held against 20%, where H10's is held against 21%. To say `stale` of that prefix alone would take most of the harm away.
