# The disk was searched again for each late outcome

**Found by** a profile, after `bench steady --nodes 100` had [broken the 10 s](../cost-since-32a8cf83.md#a-hundred-real-nodes).

**How it showed.** In a late mesh of 16 nodes, the search took 11% of the core's thread.

**Cause.** A pass reads the last segment of every held log whole, since that has no index yet, and the next pass began as soon as another outcome came. With public holders a node of 100 keeps about twice as many logs.

**Fix.** A pass is followed by a rest of 8 s for each MiB that it read, 20 s at most.

**Test.** `LateOutcomesTest.outcomesThatTrickleInShareTheirSearches`: 7,534 pages read, and 18,820 without the rest.

**Cost.** A late outcome that comes soon after another counts up to 20 s later.
