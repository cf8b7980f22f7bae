# late-sessions-undo-a-lift

**Found by** a model that wrote none of the code, testing the fixes of the sensor and the feed.

**How it showed.** SSH sessions ended a minute before a lift, and Suricata logged them after it. All blocked again.

**Cause.** `EveFlows` dates a session by when it was logged, since Suricata can hold one for longer than a record is news.

**Fix.** [One rule](../lifts-at-the-sensor.md): a flow has both times, and lifts go by its end. To date it by its end alone would miss a honeypot's visitor who never closes.

**Test.** `EndedBlocksTest.aSessionCountsByItsEndAndNotByWhenSuricataLogsIt`

**Cost.** 8 bytes for each flow, trace and remembered verdict.
