# burst-outranks-stronger-blocks: a block was evicted for a support that it had long ago

**Found by** a model that wrote none of the code, testing clients and connectors.

**How it showed.** Under `cap = 1000`, a burst of 400,000 at 23% kept a block of 61% out of nftables for over a minute.

**Cause.** `Weigher` knew the support with which the block began, 22%. Its round of all blocks waited behind every newcomer.

**Fix.** No block is evicted for a support that was weighed before its rival's. It is weighed again in the next batch, ahead of newcomers. At first it was evicted and then weighed, which left it out for up to a second and took as many weighings.

**Cost.** Under a full cap, a stronger block gets in one batch later.

**Still open,** as capped-block-waits: a block that is left out when its support rises waits for the round, behind all newcomers. To share the batches would delay the newcomers, which may be as strong. To be told of each rise would be work for every verdict.

**Test.** `WeigherTest`.
