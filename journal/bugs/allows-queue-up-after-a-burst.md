# allows-queue-up-after-a-burst: each allow walked every block

**Found by** a model that wrote none of the code, testing clients and connectors.

**How it showed.** With 400,000 blocks, 150 allows that were posted one by one held up nftables for 30 to 37 s, new blocks included.

**Cause.** Each allowlist was an errand, and an enforcer did all its errands before it touched its device.

**Fix.** The mailbox keeps only the newest allowlist, as it merges the changes of a prefix.

**Cost.** None. One allow still looks at every block.

**Test.** `MailboxTest` shows the merging. The delay shows only in the case of this name.
