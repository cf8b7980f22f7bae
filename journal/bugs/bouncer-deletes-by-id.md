# bouncer-deletes-by-id: ids began anew in each run

**Found by** a model that wrote none of the code, reading the sources of bouncers.

**How it showed.** After a restart of the node, a client that deletes by id, as HAProxy's bouncer did up to 0.2.0, kept 31 of 32 allowed prefixes.

**Cause.** `BanLog` counted ids from 0 in each run.

**Fix.** An id is a function of the prefix, within 31 bits.

**Cost.** Prefixes other than IPv4 ranges of up to /28 may share an id, which matters only to a client that ignores the value. A bouncer that holds the ids of an earlier release needs one restart. That version also keeps an entry for each repeat, so a ban that was told more often than its lift stays there: use 0.2.1 or later.

**Test.** `BouncersTest.aLiftHasTheIdOfItsBanAfterARestart`.
