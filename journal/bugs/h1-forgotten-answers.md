# H1: liars lifted a block on answers that a restart had erased

**Found by** [an independent review](../review-held-back.md).

**How it showed.** Above 300 seats. A block was contested, and its accusers answered. They restarted 11 to 21 minutes later. Liars then topped up an old clear, and a fresh node lifted for 7 s (simulated).

**Cause.** An answer held for up to 21 minutes, and a starting node replays 11. So the accusers were quiet again while the others still counted their promise not to be.

**Fix.** Terms are half as long. Every answer that holds is in the news that a node replays.

**Tests.** `HeldBackPromisesTest.norOnAnswersThatTheAccusersHaveForgottenInARestart`, `ContestsTest.noAnswerOutlastsTheNewsThatAreReplayed`.

**Cost.** A contest that lasts is answered every 5 minutes, not every 10.

**What is left.** A node that still holds a block 5 minutes after the others lifted it may find no answers. It takes the lift from its sample before it tallies, as after any absence.
