# padding-erases-saved-history

**Found by** a model that wrote none of the code, playing liars in the simulator.

**How it showed.** After liars padded three certificates, all nodes restarted with no history, and lost a block.

**Cause.** Saving stopped at the first certificate that did not fit in 32 MiB, even if that left none.

**Fix.** Certificates that do not fit get a value each. Of one that is itself over 32 MiB, one part is saved, which proves all its ancestors. Its other findings are found again from the evidence.

**Test.** `PaddedCertificatesTest`, `ClaimLogTest`

**Cost.** A save is no longer bounded by 32 MiB.
