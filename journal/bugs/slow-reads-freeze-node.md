# slow-reads-freeze-node: one read of a log stopped a node with a slow disk

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** Each read of a disk took 0.1 s. One request for a log then held up all decisions for over 12 s.

**Cause.** Each read had a limit, but a batch of up to 128 had none.

**Fix.** The shelf says when reads have lately taken over half of the core's time. Proofs, scans, the index and the answers to a start then end their batches early. Calling the disk failed was the other choice, but that would hide pages at every slow start.

**Test.** `ReadBudgetTest`, `LogAnswersTest.slowDisksServeALogInSmallBatches`.

**Cost.** More round trips from a slow disk. An answer to a refill is still bounded only by its size, since a short one means that there is no more.

## It came back

**Found by** running the old cases: the block took 15 to 17 s. A proof also searches for its first page and follows the chain, so even a batch of eight took about 4 s, and the next began after a rest of a quarter of a second.

**Fix.** While its disk is slow, a node asks the log's other holders for a client's read, and its own disk after them. The disk counts as slow for up to 2 s after a long batch. A local read compares eight pages at a time.

**Test.** `LogAnswersTest.aNodeWhoseDiskIsSlowHasOthersReadALogAndItsOwnDiskLast`, `ReadBudgetTest.aLongBatchSpendsItForUnderTwoSeconds`.

**Cost.** The first batch still holds the core's thread for seconds, since pages are read on it.
