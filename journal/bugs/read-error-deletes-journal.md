# read-error-deletes-journal: a passing read error deleted an intact journal

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** Reads gave EIO while three nodes started. Within 15 s each had deleted its journal, with 100 acknowledged entries.

**Cause.** `RecordFile.bytesAt` turned a read error into a short read. So "unreadable" passed for "damaged", and a journal with no record left was deleted as emptied.

**Fix.** A read error is an `UnreadableException`, and each reader must say what it does about one.

| where | before | now |
|---|---|---|
| a journal, at a start | taken for empty, and deleted | the start is refused, with the file's name |
| a page in the journal, later | forgotten | kept. The disk has failed until the journal has been read through |
| a named value | taken for none, and then replaced | nothing more is saved until a restart |
| a whole volume | taken for empty until a restart | the disk has failed until it can be read |
| some sectors of a volume | missing, and repaired | the same. A volume is only ever added to, so nothing is lost |
| the saved claims | skipped with a warning | the start is refused |
| a folder that cannot be listed | taken for empty | the start is refused |

The saved claims had the mirror image too: old segments were deleted although the write that restated them had failed. That write is now kept and tried again first.

Starting without the unreadable part of a journal was considered. Its values would count as never saved and be replaced, and the file would have to outlive later ones, which lets an old record win.

**Test.** `ReadErrorTest`, and `FileSegmentLogTest.nothingIsDroppedUntilWhatRestatesItIsWritten`.

**Cost.** Availability: a lasting bad sector in a journal or a segment of claims no longer mends itself. The operator moves the file away, and repair refills it.
