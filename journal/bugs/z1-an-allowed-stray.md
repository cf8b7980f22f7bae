# Z1: an allowed network was blocked again at a start

**Found by** an independent tester who attacked the fixes of the connectors, on real processes.

**How it showed.** A node started while cut off, on a backup with an old list file, or after a saved ruleset was loaded. A network on its allowlist stayed blocked, and the status showed no problem.
The first was caused by [Q2's fix](q2-an-old-copy-flushed-the-firewall.md).

**Cause.** The device was read only if there was no ledger.

**Fix.** A device that can be read is read at every start with an allowlist.

**Test.** `EnforcerTest.whatNoLedgerNamesIsFreedAtAStartIfItIsAllowed`.

**Cost.** That reading, which was not measured.
