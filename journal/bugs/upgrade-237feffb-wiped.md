# upgrade-237feffb-wiped

**Found by** a model that wrote none of the code, testing upgrades on real processes.

**How it showed.** Five of seven seats started on the folders of `237feffb` with the merged heads, and one of them was wiped. None turned `fresh` without `repmesh recover`.

**Cause.** Version 6 has no `last-seal`, so a wiped node of it has lost both folders. The conversion found nothing to convert, and left the merged heads unread. The seat had forgotten, and four were too few.

**Fix.** The merged heads name the seats that gave no file. Such a seat, if it has neither folder, carries their blocks, lifts and debts. It counts once it holds all that W seats name, provided that has no certified progress.

The last condition is what an earlier reading had lacked. A node that has run this version, lost both folders and been given the file again has the same bytes. But the mesh has then certified its progress, which any W seats show, and the node waits as before.

**Cost.** It still takes no verdicts until it has a new key or an operator's word, since its own log's end is lost. A seat that is wiped a second time in the seconds before the mesh's first progress counts among the f.

**Test.** `UpgradedFindingsTest.theyStandInForSeatsThatHadLostBothFolders`, which failed before among 6, 7 and 11 seats, `butNotOnceTheMeshHasRun`, and the case of this name.
