# local-after-a-long-sleep: a node was fresh on watermarks from before a suspension

**Found by** the simulator: `--scenario long-sleep --nodes 5`, seeds 8200014 and 8200019. In both, the only seats that kept the time were suspended unawares for over 10 minutes, and the mesh went on by their time.

**Seed 8200014 was the product's.** A node said `fresh` 0.4 s after it woke, without the certificate of a quorum that was 10 minutes old.

**Cause.** By the keepers' time, the watermarks from before the sleep were seconds old. The doubt about that time prolonged and marked blocks, but freshness took no notice of it.

**Fix.** While the time may have lost a suspension, watermarks from before it make nobody current. To wait is right whether the keepers slept or the clocks stepped.

**Test.** `OldWatermarksTest`, with one and with three returning seats.

**Cost.** After such a sleep the mesh is `fresh` one round of watermarks later.

**Seed 8200019 was the judge's.** A restarted node took up its own sensor's `local` block, which was 33 s old by the mesh's time and 887 s by the real one, and marked it `stale`. Had the clocks stepped, it would have had the same messages, and owed that block. The judge already allowed a pooled block that much, if it is marked. `LocalBlockCheck` now does the same: only for the length of an unseen sleep, and only with the mark.

**What is left.** By reading, a keeper learns of the doubt from f + 1 seats, or after 3 s by itself. If fewer start, and make it a majority again, it can go by the old watermarks for those seconds.
