# broad-rule-accuses

**Found by** a model that wrote none of the code, reading the stated limits.

**How it showed.** A rule on a library's user agent accused its users at every site.

**Cause.** A rule of the scan family was believed whatever it matched.

**Fix.** In part. A rule of a scan or of no known kind that names a user agent gives 0.15, unless it names an attack tool too. A rule whose name hides how broad it is stays open. [The records are the same](../sensor-lower-bounds.md#where-the-records-are-the-same).

**Test.** `IdsQuirksTest.aRuleThatMatchesALibrarysUserAgentCannotBlockItsUser`, `IdsQuirksTest.aRuleWhoseNameHidesHowBroadItIsAccusesItsUsers`

**Cost.** A scanner that is known only by an unlisted user agent is not blocked.
