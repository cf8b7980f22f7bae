# verify-ignores-threshold

**Found by** a model that wrote none of the code, testing the proofs.

**How it showed.** `verify` took 30% for a quorum under a roster that needs 60%.

**Cause.** It used the maker's threshold.

**Fix.** The roster's counts too.

**Test.** `WhyTest`

**Cost.** A proof from before the threshold was raised needs the roster of its time.
