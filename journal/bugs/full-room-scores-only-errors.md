# With the room for scores full, liars chose what was scored

**Found by** a model that wrote none of the code, trying to break the fix of [the room for confirmations](confirmations-kill-every-node.md).

**How it showed.** One liar of 11 filled the common room for scores, and another's verdicts used up the shares of four honest desks. Those then confirmed a seat's 2,000 verdicts, of which 60 were wrong. The liars repeated the 60, and the seat fell to 0.33. Under `f155936a` the repeats alone took it to 0.04.

**Cause.** A prefix is scored if any of its confirmers has room, so liars could pay for the errors alone. What found no room was taken for not confirmed.

**Fix.** `UnscoredConfirmers` notes, by minute, each confirmer whose right findings found no room. `OwnRights` takes it out of every error that they could have made good. A liar that fills its own share so takes back only its own word.

**The same mistake elsewhere.** A confirmation that the table refuses or drops is noted too, for all 11 minutes that it could have judged. And a quorum's errors could fit where the record of their confirmers did not, so that nothing could be set against them. That record is now always kept and charged, even beyond the room.

**Options that lost.** To refuse a post once the share for scores is full: liars would let the errors in, and have the right findings refused. To charge no liar for an honest seat's prefix: they would fill the room between the errors and the right findings.

**What it costs.** While the common room is full, a seat that has used up its share helps to sink no liar, for the minutes of the verdicts that went unscored. Seats with room still do.

**Tests.** `ConfirmationFloodTest.liarsThatPayOnlyForTheErrorsSinkNoHonestSeat`, and the two after it.

## Left

If a seat with room finds only the errors, and seats without room confirm the rest, liars can still make the errors count. That was [fixed later](full-room-hides-others-rights.md). To count no error while over f seats lack room would end it, but one busy desk would then shield every liar.
