# weightless-seats-certify

**Found by** a model that wrote none of the code, playing liars in the simulator.

**How it showed.** Seven proven forkers of 16 blocked or lifted anything with one message.

**Cause.** A certificate counted seats, whatever they weighed.

**Fix.** `SignerCount` counts at most f forked keys, or one. Counting none would let a liar void a certificate by forking later.

**Test.** `WeightlessSeatsTest`

**Cost.** With over f forkers a certificate needs more of the other seats. A node that lacks the proofs, or runs an older version, still counts them all.
