# S7: a hung disk looked healthy

**Found by** the outside checks of `237feff`.

**How it showed.** With `fsync` hung for 40 s, `/readyz` was 200, the status said `writable`, and the 503s blamed the peers. SIGTERM did not end the node.

**Cause.** Only an `IOException` counted as a failure. A commit that hung, or a committing thread that died of anything else, did not.

**Fix.** A commit that has taken over 5 s is a failure until it ends, with all that follows from one. The core waits for a full backlog no
longer than that, and a stop does not wait for such a commit. Whatever else hangs, the process ends 15 s after SIGTERM. A commit that
dies of a bug is a failure until a restart, and the disk's chores and the API's timers outlive whatever they throw.

**Tests.** `HungDiskTest`, `ServerTest.aTimerThatThrowsRunsAgain`.

**Cost.** A disk that takes over 5 s for a sync makes the node unready meanwhile. If 64 MiB pile up in that time, the node must be restarted,
where it used to stop deciding until the disk answered.

**Reads.** The core read old pages on its own thread, so a read that hung stopped its blocks too. Other threads now do the reading (`WatchedReads`). After 3 s without progress
the disk has a failure, and pages read as missing but are not dropped, as with [a volume that cannot be opened](e5-a-volume-that-cannot-be-opened.md). That ends when the read does.
If it was a named value, the core has taken it for absent, so nothing more is written until a restart. The tests are in `HungDiskTest`. Each read from a file costs a handover between threads.

**On full cores that fix stalled the node.** Each handover waited for the scheduler, turns took up to 12 s, and 48 real nodes on two cores fell minutes behind.
So once slow handovers took over a tenth of its time, a node read by itself for 30 s. A read that hung just then stopped its core (S7-busy).

Now in those 30 s it takes by itself only records that the kernel has in memory, by calls that fail rather than wait (`PageCache`: `openat2` with `RESOLVE_CACHED`, `cachestat`, `preadv2` with `RWF_NOWAIT`).
All else is handed over. `WatchedReadsTest` has the rule, and `HungDiskOnFullCoresTest` real files that are dropped from the page cache. The hang in it is planted: no real device was hung.
The cost: on full cores a handover for each read that misses, and for each scan of a volume. Every read misses except on Linux 5.12 or later with ext4, XFS, Btrfs, F2FS or tmpfs, so elsewhere (ZFS, NFS, overlayfs) a node
on full cores is slow again. Only ext4 and tmpfs were run.

**Renames.** A volume is renamed, once in 4,096 pages, under a lock that the core needs, so a rename that hung stopped the core. It is now watched like a read, on full cores too.
Until it ends nobody is told the volume's name, so none is opened or made under the wrong one (`HungDiskTest.aRenameThatHangs...`).

**Left.** An enforcer writes its ledger on its own thread, and [shows as broken](e6-a-hung-enforcer.md) if that hangs.
