# slow-clock-revives-local

**Found by** a model that wrote none of the code, testing decisions on real processes.

**How it showed.** A node that started on a slow clock, before its network was up, blocked a cleared prefix for another life.

**Cause.** Its sensor's verdicts were read back and aged by a guess of the time, and never again.

**Fix.** They keep their stamps, and are dated and read again when the time is first known.

**Test.** `WrongClocksTest`

**Cost.** Eight bytes for each such verdict.
