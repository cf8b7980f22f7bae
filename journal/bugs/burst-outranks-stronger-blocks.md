# burst-outranks-stronger-blocks: a block was evicted for a support that it had long ago

**Found by** a model that wrote none of the code, testing clients and connectors.

**How it showed.** Under `cap = 1000`, a burst of 400,000 at 23% kept a block of 61% out of nftables for over a minute.

**Cause.** `Weigher` knew the support with which the block began, 22%. Its round of all blocks waited behind every newcomer.

**Fix.** A block that is evicted for its support is weighed again in the next batch, ahead of newcomers. Weighing the weakest before every batch would close the gap below, but would halve the rate at which newcomers get in.

**Cost.** The block is out for one batch, which is a second at most unless the core is stalled. A block that is already left out when its support rises still waits for the round.

**Test.** `WeigherTest`.
