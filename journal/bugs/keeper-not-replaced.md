# keeper-not-replaced: a keeper that lost both folders left a log short of a copy

**Found by** a model that wrote none of the code, reading the journal.

**How it showed.** Among 84 simulated seats, keepers that lost their data and `last-seal` never fetched their pages again.

**Cause.** Only the author and the list beside a keeper's key knew that it was one.

**Fix.** [The holders are public](../public-holders.md), so each repairs its logs from the roster alone. Liars that drop pages unseen no longer matter, since the holders outnumber them.

**Test.** `RepairTest.aKeeperThatLosesBothItsFoldersFetchesItsLogsAgainThoughTheirAuthorsAreDead`.

**Cost.** See that page.
