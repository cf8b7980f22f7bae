# A power cut could spoil the list of kept pages

Who found it was not recorded.

**How it showed.** [From reading](../review-logs.md). No power was cut.

**Cause.** `last-seal/ID.kept` was overwritten in place, like the last seal, but it outgrows a sector at some 70 spans. A disk may keep any of a write's sectors, and a mix fails the checksum.
An author then forgot who keeps its pages, and a keeper whose data was lost too forgot what to fetch.

**Fix.** The list is written to a new file, synced, and renamed. The last seal is one sector, and stays as it was.

**Test.** `FileSideRecordTest.theListOfKeptPagesIsNeverOverwrittenInPlace`.

**Cost.** Three syncs where there was one, once in 128 pages of a kept log, and no request waits for them. The folder must be writable, and not just the file. The format is unchanged.
