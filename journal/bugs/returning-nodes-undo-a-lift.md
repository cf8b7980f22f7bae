# returning-nodes-undo-a-lift

**Found by** a model that wrote none of the code, testing the fixes of the sensor and the feed.

**How it showed.** Three of eight nodes were down during a block and its lift. When they returned, their sensors posted old traces, and all blocked again.

**Cause.** No event told of the end, and the sensor took from the policy only lifts that were older than its own start.

**Fix.** [One rule](../lifts-at-the-sensor.md): every lift of the policy counts, by its date. A trace from before the events began again is reported only after a question, which shows missed clears.

**Test.** `EndedBlocksTest.aLiftOfWhichNoEventTellsVoidsTracesUnreadRecordsAndWhatWasTold`, `norDoThoseThatTheNodeMissedWakeATrace`

**Cost.** One question to the node for each such trace.
