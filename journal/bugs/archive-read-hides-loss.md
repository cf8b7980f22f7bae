# archive-read-hides-loss: `archive read` exited 0 with half an archive

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A volume that was cut in half gave half its entries and exit 0. The read also renamed it, so the next gave no warning either. A folder that the user could not enter read as empty.

**Cause.** The reader shared the vault's code, which renames a volume that has lost pages so that repair fetches them. Nothing repairs an archive.

**Fix.** A reader renames nothing. It gives what it can, and then fails if a volume named `full` lacked a page that it wanted. The folder is covered by [read-error-deletes-journal](read-error-deletes-journal.md).

**Test.** `ArchiveKeepsTheRecordTest.aVolumeThatIsCutShortFailsEveryReadAndKeepsItsName`.

**Cost.** None.
