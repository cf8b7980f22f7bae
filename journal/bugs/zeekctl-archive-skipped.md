# zeekctl-archive-skipped

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** With `--olddir logs`, a scan in `logs/DATE/conn.FROM-TO.log.gz` was skipped.

**Cause.** Folders below `--olddir` were not searched. A bookmark in the first KiB also found no file with a date before its extension.

**Fix.** Both are searched.

**Test.** `SensorPipelineTest.anArchiveInADatedFolderBelowTheOldDirIsRead`

**Cost.** Each rotation lists the whole archive. That was not measured on years of it.
