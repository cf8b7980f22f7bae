# local-block-flickers

**Found by** the simulator: `roster-with-nodes-away`, seed 4803, on `0c9437e7`.

**How it showed.** A node was cut off between a quorum and its certificate, and an accuser was retired meanwhile. At the heal the node dropped the block for about a second.

**Cause.** A roster comes as soon as a link is up, and certificates only after heartbeats have named them. A `local` quorum followed the new weights at once.

**Fix.** A node that is not current keeps such a block for up to 5 s after a roster or a fork has changed the weights. It cannot wait until it is current, since a retirement that is published within the cut must end the block.

**Test.** `LostAccusersTest.aNodeThatMissedTheCertificateKeepsTheBlockIfTheRosterComesFirst`, and `aRetirementWithinACutEndsItsLocalBlocksInTime` for the other side.

**Cost.** A cut-off node enforces a retired seat's `local` blocks 5 s longer. One that takes over 5 s to fetch the certificate still flickers.
