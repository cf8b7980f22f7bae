# missing-field-accuses

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Six kinds of innocent traffic were accused once a log or template lacked the protocol, the source port, a count or the times.

**Cause.** Each missing field was read as TCP, or as zero.

**Fix.** Such a record counts only for what it shows. A session of unknown length is no guess, and datagrams of unknown size may be a stream's. Two uptimes of 0 are no times, in NetFlow v5 too.

**Test.** Four tests of `TrimmedAndDoubledLogsTest` and two of `StatedScopesAndTimesTest`, which failed before. `ForgedPacketsTest` now gives its sessions a length.

**Cost.** Guessing is missed in records with no durations, and the sensor says so.
