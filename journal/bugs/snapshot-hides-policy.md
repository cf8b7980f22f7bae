# A new key on a snapshot hid a change of the policy

**Found by** a model that wrote none of the code, testing the fixes to the policy and invitations.

**How it showed.** As in [new-key-hides-policy](new-key-hides-policy.md), but with the data folder of an old snapshot.

**Cause.** That fix took any data folder of the seat's earlier key for current.

**Fix.** A new key always counts as having lost its policy.

**Test.** `KeyReplacementTest`, and its case.

**Cost.** As there.
