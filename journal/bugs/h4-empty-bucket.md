# H4: holders answered for a log whose bucket was empty

**Found by** [an independent review](../review-held-back.md).

**How it showed.** Above 300 seats. A dead accuser's log owed more than its holders may pass on, which liars can arrange by warming what it had logged. Its accusation of a contested prefix waited behind all that.
The holders answered without it, and topped-up clears lifted the block at every node, for 4 s in the simulator.

**Cause.** To wait for the whole of such a log would let one liar stop every lift, so the answer did not wait for any of it.

**Fix.** Its accusations of the contested prefix go into a second queue, which has no bucket, and the answer waits for that. The same holds for a log whose queue has overflowed.

**Test.** `SilentReportersTest.whatALiftWaitsForIsPassedOnThoughTheBucketOfItsLogIsEmpty`.

**Cost.** Up to six excerpts for each contest and overrun log, from the holders' allowance. A log is read as before.

**What is left.** Six are the three newest and the three most confident. A seat that has accused one prefix with more than six falling confidences may count for less than it should.
