# unreadable-passes-for-searched: a search and a repair took unreadable pages for absent

**Found by** a model that wrote none of the code, reading the store.

**How it showed.** While disks could not be read, nodes said that they had searched them for a late outcome, and a liar's errors were never scored. Repair put a copy without its requests' keys in place of a page that it could not read.

**Cause.** A shelf gives null for both, and neither caller asked the disk which it was.

**Fix.** The search waits, and then reads that log again. Repair stores and proves nothing meanwhile.

**Test.** `LateOutcomesTest.aSearchIsNotDoneBeforeTheDiskCanBeRead`, `UnreadableRepairTest`.

**Cost.** A seat with an unreadable volume counts as absent for late outcomes.
