# rebuilt-node-drops-allowed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A machine that was rebuilt under a full policy listed up to 71 of 200 allowed networks for its firewall, for 8 s. It said `stale`.

**Cause.** `syncing` ended after 10 s, when the certificates had come and the policy had not.

**First fix.** Such a node went on syncing while full answers kept bringing changes. Cut off before the rest came, it still enforced with what it had. That was called impossible to mend, but the node knows that it has never met the policy.

**Fix.** It decides, marks its answers, and adds nothing to a device until it has once been fresh. An empty file beside the key's copy of the policy records that. A roster with no policy keys needs no wait. The longer syncing is deleted.

**Test.** `AfterAStartTest.aNodeThatHasNeverHadThePolicyDecidesButEnforcesNothingAndOneThatHasGoesOn`, `EnforcerTest.whileThePolicyIsUnknownNothingIsAddedOrSweptEvenAfterALease`

**Cost.** A new node that starts in a cut drops no packets, even on its own sensor's word.
