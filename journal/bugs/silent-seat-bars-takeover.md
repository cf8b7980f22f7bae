# silent-seat-bars-takeover: after many new keys, one silent seat hid the old logs' ends

**Found by** the simulator, in 13 of 700 seeds, once it changed any number of keys beside liars.

**How it showed.** Three of 11 seats got new keys while two were silent. No node said `repaired` again, and a read to the end of an old log was a 503.

**Cause.** A log ends on the word of N − A + f + 1 of the seats that may have acknowledged it. A retired key has no word, and its successor did not know what that key had marked. With too few old keys left, the end took every seat.

**Fix.** The former key's marks and receipts are still in `last-seal`. The new key reads them, and says in each answer whether its own mark covers them [`FormerReceipts`]. Such an answer counts for the former key.

- It does not if the data folder was emptied, as the runbook asks after a snapshot or a capture, if a file is missing or damaged, or if the former key's log goes beyond its tail.
- A thief's receipts are on no machine, and f other seats may lie once the stolen keys are replaced. So all but f of the seats that are left must agree too, and 3f is less than A.
- With over f old keys down or lying, new keys could not learn their marks, so their roster waited (seed 940398). A mark that covers the former key's now needs only W of the new roster. That seed now fails the same check at a later change of keys, which is not traced.
- A new key had to guess which rosters there had been, and counted every retired key as a seat. It now takes the former key's record.

**Test.** `TakeoverTest.silentLiarsDoNotKeepThreeNewKeysFromTakingOver`, and the next two. The simulator again changes any number of keys beside liars.

## What is left

Seats that are retired, or replaced by empty machines, leave nobody to answer for them. Let R be those, S the silent seats, and H the rest, with S not empty and H under N − A + f + 1. Then R, S and any f of H are A seats. Take two runs:

1. S lies by its silence, H is honest, and a log ends at page p.
2. S is honest and down. Just before the change, behind a short cut, R, S and f liars in H acknowledged page p + 1. The liars deny it.

The other seats of H get the same messages in both, if the author is in S, or in R without a farewell. A farewell does not part the runs either, since a thief who is one of the f can send it. An end at p is a wrong answer in the second run, and so is `repaired`, on which the operator discards R's disks. So no node can say either in the first. `TakeoverTest.aRetiredSitesLogDoesNotEndWhileItsLastHolderIsDown` is the second run.

The simulator's judge therefore excuses that state: after a retirement with those numbers, while a liar has a seat, the logs of that time whose authors are gone or lie may have no known end, and may count as left to repair. Every acknowledged page is still owed its copies, and must be read.

If R was off, no protocol can do better. If R ran, each farewell could carry its key's marks of all logs. That was not built: it is 120 KB from each retired seat to each other at 3,000 seats, to be saved beside the key. So that case stays a known issue, with `aSilentSeatDoesNotKeepTheRestFromTakingOverFromSeatsThatAreRetiredAsTheyRun`.

**Fixed since** by [sealing and handing over](../seal-and-handover.md) each roster. Retired keys sign the closing before they leave, so no log waits for a takeover. The judge's excuse is gone.
