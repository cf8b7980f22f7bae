# A flow that moved to another router was not counted for two minutes

**Found by** a model that wrote none of the code, testing the fixes to the sensor.

**How it showed.** A flood of a minute gave no verdict, after ten datagrams of the same flow by another router.

**Cause.** Only the first place spoke for a flow, so that copies would not count twice.

**Fix.** Another place takes over with any record of 8 s or more that begins where the last one ended. Such a record covers only new time. Single samples have no span, so they still wait.

**Test.** `ExporterQuirksTest.aFloodThatMovesToAnotherRouterCountsFromItsFirstRecordThere`, and `twoRoutersThatTakeTurnsCountNoMomentTwice` for the other side.

**Cost.** In a collector's log, a copy counts if its router's clock is ahead by the whole length of the record.
