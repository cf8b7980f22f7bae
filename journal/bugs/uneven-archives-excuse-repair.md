# uneven-archives-excuse-repair: one node's longer archive excused the others' copies

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** Three seats had archived a volume, and one of them the next too. After the other two disks were replaced in turn, that volume was on no disk, and all said `repaired`.

**Cause.** A search for the first page found nobody who had it. Repair then skipped as far as the longest archive, and never asked for the pages in between.

**Fix.** Repair searches again wherever a holder's archive ends. A holder whose disk may hide pages no longer says that it lacks them.

**Test.** `KeysAndArchivesTest.whatOnlyOneHolderHasArchivedIsFetchedFromAnother`.

**Cost.** One more search for each different end, which each liar can add one to.
