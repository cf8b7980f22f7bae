# stopped-sensors-undo-lift-since

**Found by** a model that wrote none of the code, testing the fixes of the sensor and the feed.

**How it showed.** Sensors that started after a `lift --since` posted unread records from before it.

**Cause.** Such a lift applied only to records that were read a second time.

**Fix.** [One rule](../lifts-at-the-sensor.md): it applies to all records.

**Test.** `EndedBlocksTest.aLiftOfWhichNoEventTellsVoidsTracesUnreadRecordsAndWhatWasTold`

**Cost.** After a `lift --since`, every slow scan needs its full evidence again, and an attack that had ended unreported stays so.
