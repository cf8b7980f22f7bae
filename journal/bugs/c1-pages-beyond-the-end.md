# C1: pages beyond a log's end altered or hid its entries

**How it showed.** A captured seat sent two pages with numbers far beyond its log's end, whose entries began at 1 again.
Every honest node then gave the forged entries, or none, for up to half the log. No fork was proved. Found by an independent tester of the logs.

**Cause.** `Vault` finds an entry by bisection, as if entry numbers rose with page numbers. Nothing enforced that,
and a page was compared only with pages right next to it.

**Fix.** Entry numbers that run backwards are a fork (`ForkProof.conflict`). A page is compared with the nearest pages held, however far off, and
is stored on another's word only if it contradicts neither (`Vault.hasPlaceFor`). A forged page that reaches a blank disk first could then keep the true ones out.
So `BranchCheck` fetches those too, and the search looks at the first unbroken run of pages before any others. That also covers a disk that has such pages from before.

**Tests.** `RewrittenHistoryTest.pagesBeyondTheEndOfALogNeitherAlterNorHideItsEntries`, `aForgedPageThatReachesABlankDiskFirstKeepsNoTruePageOut`.

**Cost.** One header in memory for each log that is stored, and up to two reads for a page that comes out of order. Nodes of `repmesh/13` would refuse the new proofs.

## Local reads (C1-local, K2-unproved, K2-keepers)

A seat that does not hold a page takes one from its author, as a keeper must, and a wiped node takes it from whoever answers first. A read with `local=true` gave that page, forged or not.

**Fix.** A node notes how far it has each log on more than another's word (`CheckedPages`): an unbroken run from the log's start that leads to news which has stood for 2 s, or whose end more seats name
than can be liars. While it reaches most seats, the page that extends such a run counts at once, so a witness shows an entry by the time of the 200. Every other page is put to the holders before a local
read gives it, by [the rule for any read](c3-read-believed-the-author.md), and is no vote there. Once a log has forked, even a checked page is withheld if the witnesses prove another.

**Tests.** In `ForgedPagesTest`: `aLocalReadAtASeatThatLackedThePage...`, `norOfASeatWhoseForkNobodyHasProvedYet`, `aWitnessThatWasDown...` and the two after it; `aWitnessShowsWhatItHasWitnessed...` for what must still be shown.

**Cost.** One record of about 30 bytes with each witnessed page, in the same sync. One more number in `Fetched` (`repmesh/15`). A local read of unchecked pages takes a poll, and is a 503 at a node that is cut off:
so it is at keepers and stand-ins, beyond a gap that nobody can fill, and for the new pages of a witness that has started or been away, until 2 s after its evidence is whole.
Above 80 seats that also holds for what a wiped witness fetches of a silent log. An upgraded disk counts as checked what had passed its `BranchCheck`.

## The newest pages (C1-moment)

A witness missed a page in a cut of under 6 s, the key was stolen within that time, and the thief handed that witness another page in its place. A local read there gave it until the witnesses were in reach and proved
the true one, which above 80 seats they never did. The witness had seen just what it sees when an honest author brings its next page.

**Fix.** A checked page is *settled* once most seats have answered after it came, and again 2 s later with no fork proved (`UnsettledPages`). Until then a local read puts it to the holders, who bear it out by the time of the 200.
What is unsettled is noted on the disk before the page counts as checked, since a restart can come before the cut is noticed.
A silent log's pages are also settled once enough witnesses name them and nobody names another, even after a fork. Without that, a fork soon after a restart left true pages a 503 (`newWitnessesDoNotVouch...`).

**Tests.** `ForgedPagesTest.norBeforeItIs`, `norAtAnyTimeAfterTheCut`, `norAfterARestartInTheCut`, `norAfterOneThatComesBeforeItHasNoticedTheCut`; `andWhatCameJustBeforeItStopped...` for what must still be shown.

**Cost.** A local read of the last 3 to 10 s of another's log takes a poll: with 7 real nodes, reading an entry at all of them took 43 ms where it took 24. It is a 503 at a node that has lost most seats since, or has started without them, until they are back.
The last seconds before a proved fork need a poll if any seat names another page, so liars who are most of the witnesses can make those a 503. Meshes of up to 5 seats have no liar, and do this only for guests and retired keys. One more named value, `unsettled`, which is written every few seconds and needs no sync of its own. The wire is unchanged.

**What is left.** Liars make its side of the cut a majority (`MissedPagesTest.notEvenInALocalRead`, expected to fail). The witness then sees just what it sees in an honest mesh of which 7 seats in 16 are dead, which acknowledges entries and must show them (`aBareMajorityShows...`).
So no fix exists while a bare majority must acknowledge, as is [promised](../../docs/testing.md), and three nodes must show the entry by then.
From reading: the two notes share a sync, so a power loss within it could keep the later one alone. That matters only for a log that had no unsettled page.
