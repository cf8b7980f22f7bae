# no-start-between-logs

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Between a rotation and the next log's first line, `sense --follow` exited 1, and posted neither the rotated file's rest nor its saved verdicts.

**Cause.** It opened the live file before it looked at the bookmark.

**Fix.** With a bookmark, a missing live file is taken for an empty one. With none it is still an error, as for a mistyped name.

**Test.** `RotationTest.aFollowerStartsThoughTheNextLogIsNotThereYet`

**Cost.** None.
