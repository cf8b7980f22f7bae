# one-archive-excuses-repair: one archive passed for three copies

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** Of three nodes one had archived and one was down. A wiped third said `repaired` without those pages, so the second disk was replaced too.

**Cause.** Repair left out pages on the word of f + 1 seats that had archived them, which is one seat in a small mesh.

**Fix.** While a holder is silent it takes three such words.

**Test.** `RepairTest.oneArchiveDoesNotExcusePagesThatASilentHolderHas`.

**Cost.** Such a node is not `repaired` until the silent holder returns or is retired.
