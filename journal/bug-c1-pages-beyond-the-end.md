# C1: pages beyond a log's end altered or hid its entries

**How it showed.** A captured seat sent two pages with numbers far beyond its log's end, whose entries began at 1 again.
Every honest node then gave the forged entries, or none, for up to half the log. No fork was proved.

**Cause.** `Vault` finds an entry by bisection, as if entry numbers rose with page numbers. Nothing enforced that,
and a page was compared only with pages right next to it.

**Fix.** Entry numbers that run backwards are a fork (`ForkProof.conflict`). A page is compared with the nearest pages held, however far off, and
is stored on another's word only if it contradicts neither (`Vault.hasPlaceFor`). A forged page that reaches a blank disk first could then keep the true ones out.
So `BranchCheck` fetches those too, and the search looks at the first unbroken run of pages before any others. That also covers a disk that has such pages from before.

**Tests.** `RewrittenHistoryTest.pagesBeyondTheEndOfALogNeitherAlterNorHideItsEntries`, `aForgedPageThatReachesABlankDiskFirstKeepsNoTruePageOut`.

**Cost.** One header in memory for each log that is stored, and up to two reads for a page that comes out of order. Nodes of `repmesh/13` would refuse the new proofs.

**What is left.** A seat that does not hold a page still takes one from its author, as a keeper must. A local read there shows it (`ForgedPagesTest.aLocalReadAtASeatThatLackedThePageGivesNoForgery`, expected to fail). Other reads [do not count it](bug-c3-read-believed-the-author.md).
