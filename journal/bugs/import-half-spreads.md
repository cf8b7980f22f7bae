# import-half-spreads

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** With too few seats, an import said that it went on spreading, and only 256 changes had been sent.

**Cause.** The command stopped at the first 503.

**Fix.** It sends every part, and says how many changes are known to be saved. At a stale node it sends nothing.

**Test.** `PolicyCommandsTest.anImportIsSentWholeThoughNoPartIsSavedInTime`.

**Cost.** Such a command takes 5 s for each 256 changes to fail.
