# unread-records-undo-clears

**Found by** the model that wrote [the rule for lifts at the sensor](../lifts-at-the-sensor.md), by reading.

**How it showed.** Three sensors of six were stopped while a quorum of clears lifted a block. Started again, they reported the records from before the clears, and the prefix was blocked again. Verdicts that had waited for a node did the same.

**Cause.** A verdict is dated when it is logged. The sensor had dates for the policy's lifts, and none for clears.

**Fix.** `GET /v1/clears` lists the certified clears with their times, and the sensor takes them as it takes the policy's lifts. The policy's answer names the list's position, so the list is asked for only when it has changed. No verdict goes out until it is read. The sensor's two ways of asking about single prefixes are deleted.

The node keeps no list for this. Its certified quorums lie in the order of their last change, so a count of the changes tells how far back to walk.

| option, by reading | why not |
|---|---|
| Ask about a batch's prefixes before each post | It adds a round trip to every block. And 19 old failures with one new would still be a scan, since they were counted before the question |
| Refuse such a post at the node | The same, and a verdict would have to state its traffic's time |
| Put the dates in the events | Verdicts would have to wait for the whole resend of a stream, at each reconnection |

**Cost.** The node looks once at each certified prefix for a sensor that starts, in steps, and then once at each change while there are clears. A sensor's verdicts wait while it reads a long list. A sensor beside a node of an earlier release learns of clears only by the events.

**Left.** A node that is cut off [cannot tell](../../docs/limits.md#at-the-sensor). The same fix ended [restarted-sensor-undoes-clears](restarted-sensor-undoes-clears.md).

**Test.** `EndedBlocksTest.unreadRecordsCountFromTheClearsOn`, `SensorPipelineTest.aVerdictThatWaitedForTheNodeUndoesNoLift`, `ClearsRouteTest`, and the case `unread-records-undo-clears`.
