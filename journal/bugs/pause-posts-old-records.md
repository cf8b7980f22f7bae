# pause-posts-old-records

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** After a pause, records of over 10 minutes ago gave new verdicts.

**Cause.** The clock was read before the wait for records.

**Fix.** It is read after, for logs and for routers.

**Test.** `SensorPipelineTest.theAgeOfRecordsIsJudgedOnceTheyHaveCome`. It needs the fix's signature, so only the case on real processes ran before.

**Cost.** None.
