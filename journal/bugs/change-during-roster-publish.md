# A change during `roster publish` was voided in silence

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** An allow and a removal were confirmed while `roster publish` checked a policy of 5,000 entries. It exited 0, and both were gone.

**Cause.** The command checked a download, and the node took the roster whatever had happened since.

**Fix.** The command names the tag of the policy that it checked, and waits until the node has all that was confirmed meanwhile. The node refuses the roster under any other tag.

**Test.** `PolicyRoutesTest.aRosterIsRefusedIfThePolicyHasChangedSinceItWasChecked`, and its case.

**Cost.** About a second. While changes never pause, only `--drop-policy` gets such a roster through.
