# A stale draft undid a roster

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** A second operator's draft brought back a stolen policy key.

**Cause.** Nodes compared only versions, and each edit adds one.

**Fix.** A roster names its bases by hash, and does not follow one that is missing among them. A draft by an older tool names none, and is judged as before.

**Test.** `RivalRostersTest`.

**Cost.** Up to 17 more settings in a roster.
