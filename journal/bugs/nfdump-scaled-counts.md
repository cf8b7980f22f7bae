# nfdump-scaled-counts

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** A flood of `878.9K` packets was not read.

**Cause.** Only M, G and T after a space were known.

**Fix.** K is known, and the space is optional.

**Test.** `IdsQuirksTest.nfdumpsCountsMayBeScaledWithNoSpace`

**Cost.** None.
