# Review of the second fixes

*Status: deleted design. Subject: testing.*

By someone who wrote none of them, in a short time. Only the late notices were attacked with tests. All else was only read, and no seed or real node was run.

## Attacks

| fix | attempt | result |
|---|---|---|
| late notices | given to a few nodes, after most have restarted | **broken**: [L11-restarts](bugs/l11-restarts.md). The fix should stay |
| | the same with no restart; the old case, with liars who attest the block | held (run) |
| | to block what a quorum has cleared since | held (run) |
| | to lift over newer, quiet accusations | held, by reading: accusers rest only on a quorum under a life old |
| | to fill memory, or to overflow a notice's time | held, by reading: the bound for each seat is as before |
| B1 | to tally or say `fresh` before the vault is read | held, by reading |
| | to stop spot checks | a doubt, not shown: 300 ms of queueing stops them with no end and no warning. Liars whose receipts a majority needs can cause that much |
| L16, W1, W2, W4, W5 | to steer a minority, uncover a made-up block, or have honest logs left out | nothing beyond what their pages list, by reading |
| E1 | liars keep a mesh from starting | by reading, they can in a bare majority after a long outage, as its page says |
| E7 | a rename under a running node, or one that is lost; an archive of version 6 | held, by reading: it is made under the lock and synced, and both versions are read |
| C6 heirs | a lying heir | by reading, it can show the pages and then drop them, as its page says |

The changes for H1 to H5, P1, P2, L9, L17 and E3 were skimmed at most. E4 to E6, the planted bugs and the new conspiracies were not examined.

## Changed tests and checks

| what | verdict |
|---|---|
| `HiddenPageIT` | stricter. It tells the story that it claims to |
| `DecisionEngineTest`, how long an answer holds | the old upper bound allowed H1. The new lower bound is weaker, 300 s for 600, as the fix requires |
| `OneMisledNodeTest` | the old cases and assertions stay. The added case pins `fresh` at a misled node, so a fix of L16 may have to change it |
| `SimulationTest`, hashes of lines | as strict, but for a collision. A failure no longer shows the line |
| `MissingPagesTest`, `LaneSampleTest`, `HeldBackPromisesTest`, `DirectedMesh`, `Logbooks`, `FileDiskTest` | set-up, names or more cases only |
| `judge.py` `agreement`; `silent_while_syncing` | stricter |
| the referee's `Reference`, `BlockCheck`, `FreshnessCheck`, `HoldCheck` | stricter. Both bounds go by the weights that nodes show, so an error that all share is left to other checks |
| its four new excuses | each needs a new episode or conspiracy. `misled` is never taken back, for that one node and prefix. `lackHolders` and `bridgeEnded` excuse the open bugs Y2 and Y3, and must go with them |

## Tests that later attackers changed

Read by someone who wrote none of these changes.

| test | change | verdict |
|---|---|---|
| `HiddenPageIT` | Waits until the wiped author shows a block made after its start, and no longer until it says `fresh` | Sound. A node that lacks acknowledged verdicts of its own may lack local blocks, so the old wait demanded O2. The refusals, numbers and reads are asserted as before |
| `HeldBackPromisesTest.aWaitForPausedAccusers*` | Four slower runs after its own | Stricter |
| `ForgedPagesTest.aReadGivesNoForgeryWhile*` | Its body is shared with a new test | As strict |
| `MissedPagesTest`, the case of 10 s | The author lives 10 s longer before the theft | Weaker on availability: a holder's local read of the last seconds before a proved fork is now a 503. That is [C1-moment's cost](bugs/c1-pages-beyond-the-end.md). As strict on forgeries |
