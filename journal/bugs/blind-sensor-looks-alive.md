# blind-sensor-looks-alive

**Found by** a model that wrote none of the code, running a pilot.

**How it showed.** With the IDS's clock an hour behind, 45 attacks gave no verdict, and the status said `alive`, idle for 0 s.

**Cause.** The sensor told its node of all records, those that it skipped too.

**Fix.** It counts only timely records, from logs and from routers. A record that gives no sighting goes by the last that did.

**Test.** `SensorPipelineTest.theAgeOfRecordsIsJudgedOnceTheyHaveCome`

**Cost.** None.
