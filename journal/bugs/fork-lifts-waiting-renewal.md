# fork-lifts-waiting-renewal

**Found by** a model that read the code, and first played in the simulator.

**How it showed.** 5,000 renewals waited behind a burst of new blocks. One of their accusers forked, and older clears were topped up. The blocks were lifted until the renewals were certified.

**Cause.** A lift was held only against the present weights, and lifts are claimed first.

**Fix.** A seat neither claims nor endorses a lift while it has a newer attack quorum waiting. Refusing only to endorse failed the test as before.
That left 424 of the 5,000, which lapsed behind the burst, 4 s after the fork. So quorums that are about to lapse are now claimed before other blocks.

**Test.** `LateForksTest.clearsThatAreOlderThanAWaitingRenewalLiftNothingWhenItsAccuserForks`

**Cost.** None seen. Such a renewal still lapses if it gets no certificate in those 4 s. The clears are then the newer quorum.

**Later.** Nothing stands by a forker's vote now, since [only a certificate makes `block`](../only-certificates-block.md). The lift still waits for a renewal that the other accusers bear out: `LateForksTest.aForkLetsOlderClearsLiftOnlyWhatTheyWouldHaveWithoutTheForker`.
