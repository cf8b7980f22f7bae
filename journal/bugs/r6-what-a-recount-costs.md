# R6: a recount keeps a large mesh stale for up to an hour. Open above 300 seats

Found by an independent reviewer of the recount, by reading.

**How it shows.** By arithmetic. 3,000 seats at 150 verdicts/s were not run. A microbenchmark gave 7 bytes and 65 to 100 ns for each entry, to hash and decode its page. Filing it comes on top.

| no wide majority was current for | one reading | slices of 512 MiB | a node reads | at the 16 MB/s that a node serves |
|---|---|---|---|---|
| 30 s | 270 million entries, 2.3 GB, over 20 s of the core's thread | up to 4 | up to 11 GB | up to 12 minutes |
| an hour, with verdicts taken all along | 16 GB | 32 | 500 GB | 9 hours |

Nodes say `stale` and take no confirmations meanwhile. They block and lift as ever. A recount [ends within an hour](r1-a-recount-without-end.md) in any case, so in the second row the missed blocks mostly never come.
Liars add to it: a recount holds their pages to the allowance, but not to the quota.

**Cause.** A missed quorum begins in a stretch as short as the gap, but the life after it is read whole, by every node, and again for each slice.

**Fix, up to 300 seats.** There every verdict is told, so the evidence has all that came after the first stretch, of each log that is alive. A recount copies those, and reads on only in the other logs.
If the first stretch takes it over 35 s, the evidence no longer joins up with that, and it reads all as before.

**Tests.** `SteeredRecountTest.aShortStopOfAllCostsNoMoreThanTwoMinutesOfPages` counts pages. `RecountTest.aQuorumWhoseOldestVerdictExpires*` needs the copy.
What is open: `SteeredRecountTest.norInAMeshThatHoldsVerdictsBack` and `norIfABlockBeganInTheMissedStretch`, marked as expected to fail.

**Why not above 300 seats.** The evidence lacks the verdicts that were held back, and the table's first stretch alone may take over 35 s.

**Tried.** Above 300 seats too the later verdicts were copied, and pages were read on only if some prefix of the first stretch could reach 20% with what may be untold of it. The first test passed.
But with one block from that stretch each of 5 nodes read all 3,070 pages again, as in the second test. A busy mesh always has such a prefix, so it would have mended the test and not the bug. It is not in the code.

**Not tried.** Each slice could be left to a part of the seats that is large enough to carry a notice. Or holders could be asked only for the prefixes of the first stretch.
