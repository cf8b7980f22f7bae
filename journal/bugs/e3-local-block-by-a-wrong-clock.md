# E3: a local block from before the node knew the time lasted a year, or not at all

**Found by** [an independent review](../review-time-and-edges.md).

**How it showed.** A simulated node started cut off, with its clock a year ahead, and its sensor accused a prefix. The local block outlived its ten minutes, and would have lasted the year.
With the clock behind, it ended as soon as the node learned the time. A sensor that waits for its node to start posts in just that moment.

**Cause.** The verdict was dated by the machine's guess, and kept that date when the time was put right.

**Fix.** A correction of over a second moves what was posted by as much (`OwnVerdicts.timeWasPutRight`). Time that passed unnoticed is no correction.

**Test.** `FewWrongClocksTest#aLocalBlockFromBefore*`.

**Cost.** Two numbers more for each accusation of the node's own sensor.

**Left.** A later step forward counts as a suspension, so it ends such a block early if the first time that the node took was behind.
