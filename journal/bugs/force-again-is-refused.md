# force-again-is-refused

**Found by.** A model that wrote none of the code, testing forced rosters on real processes.

**Seen.** The runbook says to force the roster again when a survivor is back. `roster force` answered "is forced already", and the survivor's entries stayed a 503.

**Cause.** The check was meant for a draft, and also refused the roster in force. No test forced twice through the command.

**Fix.** Only a draft that lacks signatures is refused. A signed roster gets a next version, which is forced.

**Test.** `OperatorTest.aForcedRosterThatIsFullySignedCanBeForcedAgain`.
