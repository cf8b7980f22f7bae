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

## The two sketches again

`StartTest.anAuthorThatIsPutBackWithItsOnlyHolderInReachRepeatsNoNumber` is the open bug's test, and the next is its twin, in which nothing was written after the snapshot. The nodes in reach cannot tell them apart, so a rule must give both one answer.

| that answer | breaks |
|---|---|
| Entry 2, in a new epoch of the same log | The first: a read of entry 2 can give only one of the two |
| A higher number | The twin: a gap. Nor does any node know how high |
| Entry 1 of a new log | Both: a retry is logged again in the new log. Every reboot with a seat down would end a log |
| A 503 | The twin: no rebooted node writes while one seat is dead |

A generation id is a sign from outside, and so escapes this. But it changes only if a hypervisor restores the machine, and these tests copy folders back. It was not built.

**rollback-brands-forker** is the same bug with every machine restored: `UpgradedLogsTest.aPageFromBeforeTheWholeMeshWentBackBrandsNobody`. The older version signs the second page, so no rule of this one can stop it. To ignore such a proof would let any liar have two logs.

## A limit

It is now in [the limits](../../docs/limits.md#logs), and its tests assert what happens. Since a page takes W marks, a second 200 for one number needs over f seats that were restored or lie.
