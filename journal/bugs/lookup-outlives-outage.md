# lookup-outlives-outage

**Found by** a model that wrote none of the code, testing the console in Chromium.

**How it showed.** A block that was lifted while the node was down stayed BLOCKED under FRESH. Errors stayed too.

**Cause.** The lookup was repeated only on a live event.

**Fix.** Each second the page compares the states of all prefixes around the subject, and the node's marks, with those of its answer. It asks again if they differ, or if the lookup failed.

**Test.** `ConsoleChangesTest.aLookupCatchesUpWithALiftDuringAnOutage`, `aLookupThatFailedInAnOutageIsAskedAgain`

**Cost.** One or two small requests a second while a lookup is open, and each lookup is made twice at first.
