# new-key-forgets-last-lift

**Found by** the simulator, seed 53 of `any-roster` with 7 nodes.

**How it showed.** A new key started in a cut, and showed a block that had been lifted just before.

**Cause.** It has no proof of a roster, so it counted its saved certificates by the newest one, and dropped those that need the old key's vote.

**Fix.** It holds them on its disk's word, with their votes, and counts them when a proof comes. Until then it is not fresh, and its votes count nowhere.
Taking over the old key's proof was not built: that file also says which logs have been taken over.

**Test.** `SavedHistoryTest.aNewKeyThatStartsInACutHasTheLiftThatTheOldOneSigned`, `andKeepsItThroughRestartsAndTheHeal`

**Cost.** Such a node saves no certificates until it has a proof, since that would overwrite those votes.
