# bare-majority-keeps-lifted-block

**Found by** the simulator, seed 930703 with 7 nodes at `63a239a8`.

**How it showed.** A node missed a lift, and then reached most seats, but under W. It kept the block, though it held the lift's certificate.

**Cause.** Only a fresh node ended a block early.

**Fix.** A certified clear also ends it at a node that has caught up with most seats: it has their claims and pages, and has swept and tallied.
One holder's word is not enough. Its certificate shows that the block was lifted, but not that none has followed.

**Test.** `LateLiftsTest.aNodeThatMissedALiftTakesItFromAMajority`, and the three after it

**Cost.** Liars and a third of the seats that are cut off are a majority. Those can be shown a true lift and not the block after it, as if their cut had begun between the two. They say `stale`.
