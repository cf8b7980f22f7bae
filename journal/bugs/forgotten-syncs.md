# forgotten-syncs: a failed disk forgot who waited for it

**Found by** a model that wrote none of the code, reading the store.

**How it showed.** After 100,000 waiting syncs, a failed disk dropped further callbacks. Once it had recovered, their callers waited for good.

**Cause.** A bound that cut in silence.

**Fix.** The disk then stays failed, and asks for a restart, as when too many bytes wait.

**Test.** `FileDiskTest.aDiskThatMustForgetASyncSaysSoUntilARestart`.

**Cost.** A restart, after a disk has been full for days.
