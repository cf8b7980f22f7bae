# followed-pipe-keeps-no-outbox

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A verdict from a followed named pipe, waiting for its node, was gone after a restart.

**Cause.** No pipe had a state file by default.

**Fix.** A followed named pipe has one. The sensor also posts what it saved without waiting for a writer.

**Test.** `lab/cases/field/followed-pipe-keeps-no-outbox.py`

**Cost.** None. Standard input has no name to be known by, so it still needs `--state`.
