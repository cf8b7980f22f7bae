# lifted-local-returns-at-restart

**Found by** two models that wrote none of the code, one testing the policy and one checking a record.

**How it showed.** A `local` that `policy lift --since` had ended came back at a restart.

**Cause.** A running node went by the newest accusation. A start skipped the lifted one, and took the one before it.

**Fix.** A lifted accusation stays in its table, out of sight, and ends all older ones in whichever order they come.

**Test.** `InterventionsTest.aLiftedLocalBlockDoesNotReturnAtARestart`

**Cost.** It keeps its room for the rest of its life, and each accusation takes 16 bytes more.
