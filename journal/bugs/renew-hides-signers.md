# A renewed outcome did not name its first signers

**Found by** a model that wrote none of the code, reading the policy.

**How it showed.** After `policy renew`, nothing showed who had first signed an outcome.

**Cause.** An outcome's detail could take no further word while older nodes had to read it.

**Fix.** With the new version of the links, every renewal has the same words. The special form for outcomes is gone.

**Test.** `KeyReplacementTest`.

**Cost.** None.
