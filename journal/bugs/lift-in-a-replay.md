# The lift that a replay once reported. Not reproduced

Who found it was not recorded.

A replay on real processes reported one lift with no quorum of clears, during a rolling restart and after credibility had fallen. [76 simulated runs](../restored-blocks.md) did not show it, and it was not tried again.
`RestartKeepsBlocksTest` asserts the promise for that case and passes, so no test is marked.

Two bugs that were mended since could lift a block after credibility had fallen, one of them after a restart: [D3](d3-heads-not-credibility.md) and [D4](d4-old-weights-at-the-edge.md). Nothing shows that it was either.
