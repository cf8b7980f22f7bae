# rotten-policy-passes-for-empty

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A node lost its data folder, and one bit of the policy beside its key. With two seats that had missed an allow, it blocked that network, and all said `fresh`.

**Cause.** An empty policy was never saved, so a damaged or missing file passed for one.

**Fix.** An empty one is saved too. A key that has been used and has no policy in either place says that it has lost it. Only a data folder of an earlier release, which saved no empty policy, still shows that there was none.

**Test.** `KeyReplacementTest.norDoesAWipedOneWhoseOtherCopyIsDamaged`, which failed before.

**Cost.** None.
