# writable-when-not

**Found by** the model that gave [the console one age](../console-age.md), by reading.

**How it showed.** An idle node that was cut off said `writable`, and its next post got 503.

**Cause.** The core learns that it cannot write from a page that goes unstored, and an idle node has none.

**Fix.** The status, the metrics and the fleet's view also ask whether W seats were heard in the last 10 s. [That was done](../edges-tried-again.md) at `b3550535`, and the known issues kept the row by mistake.

**Cost.** None. In the first 10 s of a cut the silence is not yet known.

**Test.** `FleetTest.idleNodesThatHearTooFewSeatsAreNotWritable`, with real nodes.
