# recalled-vote-takes-any-origin

**Found by** a model that wrote none of the code, reading `RecalledVotes`. Two tests then showed it.

**How it showed.** The seats had vouched for a quorum, and all lost power before its certificate. A liar claimed it first after the start, with another origin. It could date an older block in a pause, or say that a renewal was complete before a lift. Either freed the prefix at every `fresh` node.

**Cause.** A seat endorsed every finding that was no newer than its note, whatever else it stated.

**Fix.** A note bears out only its own origin. Any other goes by the evidence, as without a note.
To demand the very same finding would be simpler. But seats vouch for several claims of one block, and those whose data folders have failed could then agree on none. So a seat without the evidence still takes an origin that agrees with its note on the pause and the lift. It cannot check the stamp.

**Test.** `BlockOriginsTest.norCanOneForWhichTheSeatsVouchedBeforeAllLostPower`, `norCanSuchABlockBeDatedInThePause`

**Cost.** A tally for each finding that differs from the note.
