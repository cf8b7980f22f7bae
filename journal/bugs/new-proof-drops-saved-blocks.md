# new-proof-drops-saved-blocks

**Found by** a model that wrote none of the code, testing decisions.

**How it showed.** A node was down during a change of roster, and came back in a cut with one other seat. After one more restart it listed no block. It said `stale`.

**Cause.** It saved the new proof before it had the claims of the closing. A start counts saved certificates by the roster in force, under which none of them held. It also took its empty history for one that rests on the new roster, so it had no debts.

**Fix.** A start that lacks the closing's claims takes the saved tips of the earlier roster as they were saved. It is then where the last run was: it shows those blocks and does not vote. Once it has the closing, it drops whatever that does not cover.

**Not taken.** Saving the proof only after the claims. A seat pledges under the new roster as soon as it has the proof, so a restart must not take it back to one that liars may own.

**Test.** `SavedHistoryTest.aNodeThatHasTheProofOfARosterButNotItsClosingStartsWithItsBlocks`

**Cost.** None.
