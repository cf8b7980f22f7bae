# repeated-on-call-allow

**Found by** a model that followed the manual as a user.

**How it showed.** `roster publish` went on naming an on-call allow that had been repeated.

**Cause.** It looked only at whether each change would be void.

**Fix.** It looks at what would be in force.

**Test.** `KeyReplacementTest.anOnCallAllowIsMissedOnlyUntilItIsRepeated`.

**Cost.** None.
