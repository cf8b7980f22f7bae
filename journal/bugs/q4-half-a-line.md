# Q4: the sensor took half a line for a whole one

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** Two runs without `--follow` read a live log whose writer was in mid-line at the first. The record was lost, and its rest accused 98.51.100.0/24 for a visit by 198.51.100.7.

**Cause.** A run took the end of the file for the end of a line, and saved its bookmark there.

**Fix.** A line with no line break is read only if no more can come: the log itself is compressed, or the run is a dry one. Otherwise it is left for the next run, with a note, or [carried to the next file](z3-a-line-cut-by-a-rotation.md).

**Test.** `SensorTest.aLineThatItsWriterHasNotFinishedIsLeftForTheNextRun`.

**Cost.** A finished file that lacks its last line break needs one, or a pipe, for its last record to count.
