# true-proof-fails: the proof of a renewed block named its first accusers

**Found by** a model that wrote none of the code, testing the policy and the history.

**How it showed.** `verify` refused the proof of a true block, since the quorum in it had ended.

**Cause.** Of the verdicts found, `why` showed the weightiest set that fits in one life. That can be older than the quorum that holds the block.

**Fix.** The set that ends with the newest verdict goes first, if it is a quorum.

**Test.** `InquiriesTest.aRenewedBlockIsExplainedByTheQuorumThatRenewedIt`.

**Cost.** None.
