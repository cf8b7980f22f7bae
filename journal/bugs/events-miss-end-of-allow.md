# events-miss-end-of-allow

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** A block was allowed and lifted, and the allow ended. The last event stayed `allowed`.

**Cause.** Only prefixes that were still in some table were announced.

**Fix.** `Decisions` remembers an allowed prefix when it leaves its last table. Past 100,000, the oldest is announced as `none` at once.

**Test.** `DecisionsTest.theEndOfAnAllowIsAnnouncedEvenIfItsBlockWasLifted`

**Cost.** Up to 100,000 prefixes in memory.
