# why-trusts-failed-disk: a holder that could not read called its scan complete

**Found by** a model that wrote none of the code, testing larger meshes.

**How it showed.** A healthy node's `why --at` named no accuser, while its cellmate had no file descriptors left.

**Cause.** `LogScanner` took pages that the disk could not give for pages that do not exist.

**Fix.** No scan is complete while the disk may hide pages, as for local reads. The asker then goes to another holder.

**Test.** `InquiriesTest.holdersThatCannotReadTheirDisksCallNoScanComplete`.

**Cost.** None.
