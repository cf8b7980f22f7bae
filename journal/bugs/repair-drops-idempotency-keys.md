# repair-drops-idempotency-keys: repair kept pages and lost their keys

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** After a partial cut, three disks were replaced in turn. All said `repaired`, and some retries got 503 for good.

**Cause.** A witness stores a page that it has only heard without its requests. Repair took such a copy for whole, and spread it.

**Fix.** As repair proves a page, it asks the other holders for missing keys. It gives up only if over four fifths of the witnesses lack them, or an author that withholds its keys could keep all from saying `repaired`.

**Test.** `KeysAndArchivesTest.aHolderThatSaysRepairedHasTheRequestsKeys` and `retriesAreAnsweredAfterAPartialCutAndThreeNewDisks`.

**Cost.** A holder reads each page once more. A keyless copy that an earlier version has proved stays so, but is no longer spread.
