# O3: a rotation by copying and emptying counted records twice

**Found by** the outside checks of `237feff`.

**How it showed.** Nine logins gave `bruteforce`, and a scan that straddled the rotation was marked as told and never
sent.

**Cause.** `Tail` went on in the copy as after a restart, with a replay of its last 32 MiB into detectors that had seen
them.

**Fix.** Only a start replays. A running sensor goes on in the copy at its offset. It checks that the file was not
emptied after each read, not before. The hole that a writer without `O_APPEND` leaves is passed over.

**Test.** `RotationTest.copyingAndEmptying...`, and `LogrotateTest` with the real logrotate in 45 combinations of its
modes.

**Cost.** None that was noticed.

**What is left.** What is written between the copy and the emptying is lost by logrotate itself, unless the sensor reads
it in that moment.
