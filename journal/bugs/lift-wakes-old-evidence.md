# lift-wakes-old-evidence

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** A wrong block was lifted 30 s after its cause had stopped. The state `watch` made sensors report the traces that they had held during the block, and it was blocked again everywhere.

**Cause.** The sensor did not know that a block had ended, and a verdict is dated when it is logged.

**Fix.** `EndedBlocks` follows the node's events, and after a restart of the node compares the resent state. From the end on, older traces, counts and late records are no evidence. Dropping only the traces would not do: one more failure would join the old count. At a start, the policy's lifts and a prefix's share of clears stand in for the events. The end of an `early` block takes no evidence away, since a few sites can cause it.

**Test.** `EndedBlocksTest`

**Cost.** 12 bytes a slot for each blocked prefix: about 12 MiB for 400,000. An attack that goes on needs its full evidence again, and an IDS whose clock is behind is heard that much later. After a restart of the sensor, earlier clears are known only for prefixes with a trace.
