# attacks-lapse-first

**Found by** the author of [the rule for late errors](../order-of-outcomes.md), in reading.

**How it showed.** A seat had 970 attacks confirmed at once by outcomes, and 30 mistakes of the same day 25 days later. When the first lapsed, only errors were left.

**Cause.** Each outcome lasts 30 days from its own date.

**Fix.** A day that is over 30 days old can keep a certified debt up, but raises none, unless its errors were found in the last six hours.

**Test.** `LateDebtsTest.attacksThatLapseBeforeTheMistakesOfTheirDayLeaveNoDebt`

**Cost.** New errors no longer add to what is left of so old a debt: the larger stands.
