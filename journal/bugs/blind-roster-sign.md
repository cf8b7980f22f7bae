# blind-roster-sign: a second signer saw nothing of what it signed

**Found by** a model that wrote none of the code, running a fleet.

**How it showed.** Without `FILE.before`, `roster sign` printed a hint and signed.

**Cause.** It could only show differences.

**Fix.** With nothing to compare, it prints the whole roster.

**Test.** `OperatorTest.aSignerWithNoEarlierRosterIsShownAllThatItSigns`.

**Cost.** None.
