# piped-verdict-has-no-sources

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** `sources` had nothing on a verdict from stdin.

**Cause.** Records were kept only beside a state file.

**Fix.** A pipe keeps them in the default folder.

**Test.** `SenseIT.theRecordsBehindAVerdictFromAPipeAreKept`

**Cost.** Disk, as for a file.
