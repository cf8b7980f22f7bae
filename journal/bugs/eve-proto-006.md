# eve-proto-006

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** A scan was missed where Suricata wrote TCP as `006`.

**Cause.** Flows and alerts each knew some spellings.

**Fix.** One test of the protocol serves both.

**Test.** `IdsQuirksTest.tcpMayBeGivenByItsNumber`

**Cost.** None.
