# E7: the old version ran on the new one's disk

**Found by** [an independent review](../review-time-and-edges.md).

**How it showed.** Four real nodes were upgraded, put back to the old package, and upgraded again. The old nodes started, failed in every turn of the core with "bytes left over" and stayed `stale`, but
acknowledged verdicts. After the second upgrade their last seals were out of date, so they took no verdicts.

**Cause.** Saved decisions and news had gained fields, and the disk was still called version 6.

**Fix.** It is version 7. A node reads a folder or an archive of version 6, and renames its own folder as it starts. The old version then refuses it, untouched.

**Test.** `EarlierFormatTest`. On the four real nodes the upgrade kept everything, the old package refused the folder, and the new one then wrote again.

**Cost.** There is no way back after the first start. There was none that worked.

**Left.** Nothing.
