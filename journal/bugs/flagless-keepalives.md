# flagless-keepalives

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** Two keep-alives on each of ten connections were a scan.

**Cause.** With no flags, each small packet was a new try.

**Fix.** A connection that is seen again, with no size of a SYN, is one that went on.

**Test.** `ExporterQuirksTest.aConnectionWithNoFlagsThatIsSeenAgainIsNoNewTry`

**Cost.** The first of each still counts: flagless-first-keepalives.
