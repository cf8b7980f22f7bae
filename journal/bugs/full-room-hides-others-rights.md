# With the room for scores full, other seats' right findings were lost

**Found by** a model, as it fixed [full-room-scores-only-errors](full-room-scores-only-errors.md).

**How it showed.** Liars filled the common room and the shares of seven desks, which then confirmed 1,940 right verdicts of one seat. An eighth, which had room, found its 60 errors, and two liars repeated those. The seat sank.

**Cause.** Of a right finding without room only its confirmer was noted. That took back the same confirmer's errors, and made good nobody else's.

**Fix.** `UnscoredRights` counts such findings by seat, minute and confirmer. They join the scored ones as claims with a count, so the trimmed count and `OwnRights` treat both alike. A confirmer without room for scores now stands by the errors that its findings do not make good, where it used to stand by none.
A small record for each such prefix says what was counted, since liars can have it judged again and again.

**Options that lost.** All by argument.

| option | why |
|---|---|
| Count no error while over f seats lack room | One busy desk shields every liar |
| Count by confirmer only, and credit every seat | The same, by a 16th of all that the desk has no room for |
| Charge the table for the scores too, so that none is lost | A seat could confirm a third as much, and a prefix's claims have no bound |

**What it costs.** Nothing until the room is full. Then up to 72 bytes for each prefix in the table, and 2 bytes for each pair of seats and minute: 0.5 MB among 100 seats, and 470 MB among 3,000 if liars reach every seat in every minute. The evidence gives way to both.
A liar's right verdict without room counts once for each confirmer, and again if it finds room later.

**What is left.** A confirmation that is refused with 429, or that the table drops beyond its seat's share, makes good nothing. Above 64 seats, a verdict that is heard after its prefix was counted can be missed.

**Tests.** `ConfirmationFloodTest.norIfOneSeatWithRoomFindsTheErrorsAndSeatsWithoutConfirmTheRest` and `rightVerdictsThatFindNoRoomCountOnce`. `EchoTest.norIfLiarsHaveFilledTheRoomForScores` asserts the manual's bound on seeded histories. The case is `size/full-room-hides-others-rights.py`.
