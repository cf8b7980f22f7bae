# second-outage-revives-blocks

**Found by** a model that read the code.

**How it showed.** Four fast clocks of 7 had started the mesh. A later block ran out, and came back after a second outage of 2 minutes, marked `stale`.

**Cause.** The two outages were summed into one, so all that the clocks denied of the first was added to what was made between them. Allows and denies go by the same rule.

**Fix.** What was made after the first outage gains no more than the later ones have skipped. An outage has two more numbers at its end, and saved ones without them read as before.

**Test.** `DisputedOutagesTest.aSecondOutageRevivesNoBlockThatEndedBetweenTheTwo`, `norDoesASecondLeapShortenOneThatLasts`

**Cost.** A third such outage can still bring a block back, marked, for as long as the second lasted.
