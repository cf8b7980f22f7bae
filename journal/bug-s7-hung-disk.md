# S7: a hung disk looked healthy

**How it showed.** With `fsync` hung for 40 s, `/readyz` was 200, the status said `writable`, and the 503s blamed the peers. SIGTERM did not end the node.

**Cause.** Only an `IOException` counted as a failure. A commit that hung, or a committing thread that died of anything else, did not.

**Fix.** A commit that has taken over 5 s is a failure until it ends, with all that follows from one. The core waits for a full backlog no
longer than that, and a stop does not wait for such a commit. Whatever else hangs, the process ends 15 s after SIGTERM. A commit that
dies of a bug is a failure until a restart, and the disk's chores and the API's timers outlive whatever they throw.

**Tests.** `HungDiskTest`, `ServerTest.aTimerThatThrowsRunsAgain`.

**Cost.** A disk that takes over 5 s for a sync makes the node unready meanwhile. If 64 MiB pile up in that time, the node must be restarted,
where it used to stop deciding until the disk answered.

**Left.** The core reads old pages on its own thread, and an enforcer writes its ledger on its own, without a sync. A disk on which
*those* hang still stops them. For the core, `/readyz` then fails after 10 s and `/healthz` after 60 s. An enforcer [shows as broken](bug-e6-a-hung-enforcer.md).
