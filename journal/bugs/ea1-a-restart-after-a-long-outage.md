# EA1: after a long outage a restart emptied the list

**Found by** an independent tester who attacked the fixes of the connectors, on real processes. [Q2's second fix](q2-an-old-copy-flushed-the-firewall.md#if-both-ledgers-are-put-back) caused it.

**How it showed.** A node came back alone after over a lease, and its sensor blocked a prefix. After a clean restart 3 s later, `reload` got an empty list.

**Cause.** Until it had caught up, the node wrote its new blocks under the ledger's old time. The next start took their lease to have ended. So it did if the lease ended during the run.

**Fix.** When the old lease ends, the ledger is written anew, with that moment's time and marked as partial.

**Test.** `EnforcerTest.whatIsBlockedAfterTheLeaseHasEndedOutlastsARestart`.

**Cost.** One more write of the ledger.
