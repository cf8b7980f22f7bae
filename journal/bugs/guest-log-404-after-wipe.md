# guest-log-404-after-wipe: a wiped node denied that a guest's log exists

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** A wiped node that was cut off answered 404 for an acknowledged log.

**Cause.** Invitations are in the data folder, and "I know of none" was answered as "there is none".

**Fix.** An unknown id is a 503 unless the node is fresh.

**Test.** `ApiTest.onlyAFreshNodeSaysThatALogDoesNotExist`.

**Cost.** A mistyped id is a 503 at a stale node.
