# A restart forgot the farewells of retired seats

**Found by** a model that wrote none of the code, testing the fixes of rosters.

**How it showed.** 3 of 7 seats were retired while a fourth was down, and the rest restarted. Plain reads of the three logs were 503s for good.

**Cause.** Farewells were only in memory, and cannot be said again.

**Fix.** They are saved beside the key.

**Test.** `TakeoverTest.farewellsOutlastARestartOfThoseWhoHeardThem`, and its case.

**Cost.** One small write for each retired seat.
