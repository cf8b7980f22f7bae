# restarted-sensor-undoes-clears

**Found by** a model that wrote none of the code, testing the sensor and the enforcers.

**How it showed.** Sensors heard a quorum of clears end a block, and were restarted. One more login each then blocked the prefix again.

**Cause.** The ends that the events told were not saved, so the replay counted the old logins again.

**Fix.** That of [unread-records-undo-clears](unread-records-undo-clears.md): a sensor reads the dates of the clears before its first record.

**Cost.** None of its own.

**Test.** `EndedBlocksTest.soDoesAQuorumOfClears`, and the case.
