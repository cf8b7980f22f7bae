# O2, T4: a restart ended local blocks

**Found by** the outside checks of `237feff`.

**How it showed.** Above 300 seats, a prefix that only the node's own sensor had accused was `none` after a restart, and left the firewall.
At any size it left the firewall for a second or two after a lost disk.

**Cause.** Local decisions were rebuilt from the node's news, which lack what was never told. And enforcers dropped what they had inherited as soon as the node was fresh,
which can be before it has its own log back.

**Fix.** Local decisions are rebuilt from the entries of the log: at the start from the disk, so also in a cut, and then from the pages that are read back.
Enforcers wait for that too (`MeshNode.hasCaughtUp`).

**Tests.** `LocalBlocksAfterRestartTest`, and `HeldBackPromisesTest.aLocalDecisionOutlastsARestart`.

**Cost.** Above 300 seats a start reads the last ten minutes of the node's own log once more. After any start, enforcers take nothing back for up to 10 s longer.

**A lost disk.** A wiped node that could not fetch its log said `fresh` without its local blocks. Now the last seal beside its key shows it that pages of the last life
are missing (`LoggedVerdicts`). It says `stale` until it has them, or until they have expired, and takes pooled blocks and lifts meanwhile
(`HeldBackPromisesTest.aWipedNodeThatLacksItsLocalBlocksIsNotFresh`). The cost: above 300 seats a wiped node is fresh only once it has
fetched ten minutes of its log. If no holder of one of those pages is in reach, it is stale for up to ten minutes. It [first waited for more](e8-stale-with-all-its-verdicts.md).

**The last page.** A disk that lacked nothing but the very last page passed for a crash before that page was acknowledged, and the node was `fresh` without its verdicts.
A seal waits for its draft, so after a crash the node takes them from its own draft. With neither page nor draft it waits
(`HeldBackPromisesTest.norIsOneWhoseDiskLacksOnlyItsLastPage`, `theDraftOfALastPage...`).

**The last page, up to 300 seats (O2-last-page).** There the wait ended with the news of the last page but one, since the last seal may never have left the node. So while all that had the last page were out of reach,
a wiped node was `fresh` without its verdicts. So was one that had only its draft, which was not read. Now a last page with entries is always restored, from the vault or its draft, or else its news is awaited
(`LostLastPageTest`). The cost: such a wiped node is `stale` until a holder is back, for ten minutes at most.

**What is left.** A key that has lost its last seal too cannot tell what it lacks, and must be replaced anyway.
