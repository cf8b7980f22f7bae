# F3: `allow add` hung with the disk

**How it showed.** While the disk hung, the first `allow add` was put in force but never answered, and no later one was put in force. The runbook needs two: `0.0.0.0/0` and `::/0`. Found by a reviewer of O12's fix.

**Cause.** [O12's fix](o12-allow-on-a-full-disk.md) applied a network before it wrote it, but on the thread that writes.

**Fix.** A thread that never touches the disk puts additions in force, and hands all changes on in order. The answer waits 3 s for the disk, and then says that it is not saved, as the status does.

**Test.** `LiveAllowlistTest.whileTheDiskHangs...`.

**Cost.** A thread.

**The ledger.** From reading: an enforcer wrote its ledger on its own thread, so it hung too, and neither freed nor blocked anything. Each copy of a ledger now has a thread. The enforcer waits half a second for it,
then goes on, and the ledger catches up later (`EnforcerTest.whileTheLedgerHangs...`). The list's file has one too, so after 5 s that enforcer says what is wrong, and `GET /v1/enforcers/list` goes on answering
(`aListWhoseDiskHangs...`). That costs a hand-over for each write, and the text of a whole ledger or list in memory while it is written. After a crash during a hang the ledger is old, as on a full disk.

**Left.** `allow remove` waits for the disk.

**F3-list.** A list whose own file is on the disk that hangs keeps its lines (`CidrListTest.onADiskThatHangsALineStaysAndTheListSaysSo`). That file is the device, and only a write to that disk can change it.
