# sampled-spray-is-a-stream

**Found by** a model that wrote none of the code, testing the sensor's fixes.

**How it showed.** 100,000 large packets a second to random high ports of one host, sampled 1 in 1,000, gave no verdict.

**Cause.** The fix of two-streams-are-a-flood took every sample for a stream's, however many ports the samples hit.

**Fix.** `SampledPorts` counts the ports of a window, in 4,093 slots. Its samples count in full if they fill over 2,000, or at least 128 with at most 1.25 samples each.

**Test.** `RouterTrafficTest.singleSamplesAreASprayOnlyIfTheyHitManyPorts`

**Cost.** Up to 1 KiB for each pair of prefix and target. A spray with under 128 samples in 30 s, or whose samples repeat on fewer than about 2,700 ports, still has the limit of streams. Many hundreds of thin streams to one host, sampled so sparsely that their ports hardly repeat, look like a spray.
