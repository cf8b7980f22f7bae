# restart-after-rotation-forgets

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Ten logins, a rotation, a restart and ten more gave no verdict.

**Cause.** Only the bookmark's own file was replayed.

**Fix.** The bookmark names the last 12 files, and they are replayed too, until 32 MiB are covered.

**Test.** `SensorPipelineTest.aScanThatStraddlesRotationsAndRestartsIsFound`

**Cost.** A slower start after a rotation. A compressed file of over 512 MiB is not replayed.
