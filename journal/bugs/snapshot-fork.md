# snapshot-fork: two restored machines can acknowledge a number twice

**Found by** a model that wrote none of the code, comparing the limits with the promises.

**How it showed.** An author and the only holder in reach were both put back whole. The author used an acknowledged number again.

**Cause.** A restored holder denies its receipt, as a liar does, and the counts allow for only f of those.

**Fix.** None is possible. Take 5 seats, of which 0, 1 and 2 acknowledge an entry. Seats 0 and 1 are put back, and 2 is down. The four that run have the same bytes as after a power cut before that post, with one seat dead. In that case they must write, and logs have no gaps, so they use that number.

| option | why not |
|---|---|
| A new epoch of the log at each reboot | Entries are numbered from 1 with no gap, under one id. A new epoch is a new key, which the runbook asks for after a restore |
| Wait for every seat | One dead seat would in time stop all logs |
| Read the VM's generation id | Not tried. A backup that is copied back does not change it |

A holder that has noticed its own restore [is not counted](old-backup-ends-reads.md).

**Test.** `StartTest.snapshotsOfTheAuthorAndOfTheOnlyHolderInReachRepeatANumber` shows the limit.
