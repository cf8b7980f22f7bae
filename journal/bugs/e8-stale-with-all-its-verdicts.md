# E8: a connected node stayed stale though it lacked none of its verdicts

Who found it was not recorded.

**How it showed.** Above 300 seats, as in scaled seed 48 on 7f284bf9. A wiped node with just over half the seats in reach said `stale` for up to ten minutes. So did one that had lost only a page with no entries.

**Cause.** [O2's fix](o2-local-blocks-after-a-restart.md) waited for the log to be read back. That begins once the node may write, which takes more answers than a majority.
And it waited for every page, though one with no entries goes only to witnesses, who may all be liars.

**Fix.** The wait also ends when the vault has every entry of the last life, by the entry numbers. Repair brings those back whether or not the node may write.

**Tests.** `HeldBackPromisesTest.aWipedNodeThatHasItsPagesBackIsFreshBeforeItMayWrite`, `aLostPageWithNoEntriesKeepsNoNodeStale`.

**Cost.** A look at the vault twice a second while it waits.
