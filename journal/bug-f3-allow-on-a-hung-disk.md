# F3: `allow add` hung with the disk

**How it showed.** While the disk hung, the first `allow add` was put in force but never answered, and no later one was put in force. The runbook needs two: `0.0.0.0/0` and `::/0`.

**Cause.** [O12's fix](bug-o12-allow-on-a-full-disk.md) applied a network before it wrote it, but on the thread that writes.

**Fix.** A thread that never touches the disk puts additions in force, and hands all changes on in order. The answer waits 3 s for the disk, and then says that it is not saved, as the status does.

**Test.** `LiveAllowlistTest.whileTheDiskHangs...`.

**Cost.** A thread.

**Left.** `allow remove` waits for the disk. So does an enforcer whose ledger hangs on a write, [which shows](bug-e6-a-hung-enforcer.md).
