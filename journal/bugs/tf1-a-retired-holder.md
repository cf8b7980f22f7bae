# TF1: a retired holder let a snapshot fork

**Found by** an independent tester who attacked [I3's fix](i3-one-dead-and-one-wiped.md), on real processes. That fix caused it.

**How it showed.** Of an entry's holders among 7 honest seats, one was wiped, one dead and one retired. Its author was put back from a snapshot, and acknowledged entry 1 again. Reads then gave the second.

**Cause.** The count that allows for no liars took them off twice where seats had been retired, so the allowance for retired holders was lost.

**Fix.** They are taken off once.

**Test.** `LastSealTest.aHolderThatWasRetiredHidesNone`.

**Cost.** Retiring a dead seat does not always end I3's wait. Nobody has attacked this fix.
