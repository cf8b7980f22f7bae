# Nodes that were short of CPU still signed pages too often

**Found by** `SlowReplicationTest`, which failed once a node that is behind began to score.

**How it showed.** One post of 800 got a 503.

**Cause.** Pages were never more than 1.5 s apart, so queues grew until posts came near their limit of 4.5 s. At `32a8cf83` the slowest post of each of ten seeds took 3,900 to 4,425 ms, and before this fix 3,900 to 4,475.

**Fix.** Pages may be 2.25 s apart. The same seeds give 3,900 to 4,050 ms. Slowing down more steeply did not help: up to 4,525 ms with a factor of 3, and 4,475 with 4.

**Test.** `SlowReplicationTest`, unchanged.

**Cost.** While a page takes over 1.15 s to store, a verdict can wait up to 0.75 s longer for its page.
