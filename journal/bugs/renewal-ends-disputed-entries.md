# A renewal ended entries that the clocks disputed

**Found by** a model that wrote none of the code, testing the fixes of the time.

**How it showed.** After a start on one fast clock, `policy renew` signed a live allow as a removal, and `roster publish` refused nothing.

**Cause.** The commands went by the mesh's time, while the nodes kept the entry by the other clocks.

**Fix.** The node marks such an entry `stale`. `renew`, `import` and `roster publish` name it and refuse, until it is repeated, removed or over by both readings.

**Test.** `PolicyCommandsTest.anEntryThatMayHaveEndedStopsARenewal`.

**Cost.** Those commands need that step first. `--drop-policy` does not.
