# inherited-quorums-lost

**Found by** a model that wrote none of the code, testing the operator's procedures on real processes.

**How it showed.** A crash while new keys certified 50,000 blocks again left 8,192.

**Cause.** Inherited quorums were only in memory, and a start inherited nothing once one new certificate was saved.

**Fix.** The tips of an emptied history are saved as `inherited-tips`, until a history with progress is. A start derives the quorums and debts from their claims again.

**Test.** `NewKeysForAllTest`

**Cost.** One small value on disk.
