# allowlist-lost

**Found by** a model that wrote none of the code, testing leads.

**How it showed.** What `allow add` had saved was gone with the data folder.

**Cause.** The file had no other copy.

**Fix.** A numbered copy beside the key, made at the first start, restores it after a wipe or a rollback. The file itself stays, since programs edit it where the manual says it is.

**Test.** `LiveAllowlistTest.aListFromBeforeThereWereCopiesAndWhatWasAddedOutlastAWipe`. `LiveAllowlistTest.aDataFolderThatIsPutBackUndoesNoChangeAndALaterEditCounts`.

**Cost.** Two more synced writes for each change. A link that was wiped comes back as a plain file.
