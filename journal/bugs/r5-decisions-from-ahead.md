# R5: a block that was lifted a year ahead came back, for a year

**How it showed.** Twelve of 16 seats ran a year ahead, and blocked and lifted a prefix. Nine were put back from older disks, and the time with them. The other three then blocked the prefix alone, and said `fresh`.

**Cause.** They kept the row. The lift was withdrawn, since nobody else held it, and that uncovered the block. A quorum that is uncovered is not checked, and no clears of the present are newer.

**Fix.** A node that is sure of the time drops every quorum that is over a minute ahead, as its log [passes over](s3b-stamps-in-the-future.md) the pages of that time.

**Test.** `DecisionsFromAheadTest`.

**Cost.** If the mesh's time goes back by over a minute, the blocks from beyond that are gone at all nodes, also where enough held them to spread them.

## A renewal from ahead took a true block with it. Fixed

Found by a developer, while tracing why `OneMisledNodeTest#norDoesARenewal*` had begun to fail by 30 ms.
A node on an old roster took the liars' renewal, dated a day ahead, and dropped it at the next tick. The true quorum that it had replaced went too, until the tally found it again.
A node now takes nothing from the lane that it would drop (`#aRenewalThatIsDatedAhead*`). The older test, which had been loosened to pass, is as it was.
