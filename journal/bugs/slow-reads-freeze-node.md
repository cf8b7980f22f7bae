# slow-reads-freeze-node: one read of a log stopped a node with a slow disk

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** Each read of a disk took 0.1 s. One request for a log then held up all decisions for over 12 s.

**Cause.** Each read had a limit, but a batch of up to 128 had none.

**Fix.** The shelf says when reads have lately taken over half of the core's time. Proofs, scans, the index and the answers to a start then end their batches early. Calling the disk failed was the other choice, but that would hide pages at every slow start.

**Test.** `ReadBudgetTest`, `LogAnswersTest.slowDisksServeALogInSmallBatches`.

**Cost.** More round trips from a slow disk. An answer to a refill is still bounded only by its size, since a short one means that there is no more.
