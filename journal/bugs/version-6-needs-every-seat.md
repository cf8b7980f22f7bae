# version-6-needs-every-seat

**Found by** `scripts/upgrade check`, on seven nodes of `237feffb` that were killed under load.

**How it showed.** Five intact seats were started on this version, and stayed `stale`. With a sixth all were `fresh` within 25 s.

**Cause.** Version 6 sent a page before it stored it. One node fetched its own last page from the others, which is what a disk from a backup does. So it took its receipts for lost, and four seats were left to vouch.

**Fix.** If the disk has the draft of the page with which the merged heads end its log, the conversion stores that page. An older disk has no such draft, and is still taken for a backup.

**Not taken.** To sign the draft anew, which needs no merged heads. A backup's draft may have been given up for another page of that number, and the log would fork.

**Cost.** It takes the merged heads, which the guide now asks for from version 6 at any size.

**Test.** `UpgradedLogsTest.oneThatHadOnlyDraftedItsLastPageCountsAtOnceButAnOlderDiskDoesNot`, which failed before.
