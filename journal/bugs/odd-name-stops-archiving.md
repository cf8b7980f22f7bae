# odd-name-stops-archiving: a file's name on the archive disk stopped all archiving

**Found by** a model that wrote none of the code, testing [the check for shared disks](shared-archive.md).

**How it showed.** With `résumé.pdf` anywhere near the archive, a node that ran with no `LANG` failed every move. Nothing was lost.

**Cause.** The search for other seats' files turned each name into text and back, which fails outside the locale's charset.

**Fix.** It walks by paths, and opens only folders.

**Test.** `ArchiveOwnerTest.aNameThatIsNoTextNeitherStopsTheSearchNorHidesASeat`.

**Cost.** None.
