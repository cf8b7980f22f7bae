# An upgrade shortened blocks

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** With only the threshold put in the roster, a hold of a day became an hour.

**Cause.** `roster set` also wrote defaults, and the start checked only for a roster with no value at all.

**Fix.** The command writes only what it is given, and the start checks each value.

**Test.** `RosterRulesTest`.

**Cost.** None.
