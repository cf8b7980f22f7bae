# E4: commas in a user name made a sensor accuse another address

**Found by** [an independent review](../review-time-and-edges.md).

**How it showed.** A `flows` file had a column `user` before `src`. Logins with a name that held an address and six more cells got that address accused of a scan.

**Cause.** A line could have more cells than its header, and the last were dropped.

**Fix.** Such a line is bad if an added column comes before one that is read. Commas in the last columns shift nothing, and are still let pass.

**Tests.** `RotationTest.commasThatAnAttackerWrote...`, `commasInTheLastColumnHideNothing`.

**Cost.** With free text before the other columns, a comma hides the attacker's own record. It is reported as a bad line.

**Left.** A line break in a cell makes a whole record, which no reader can tell.
