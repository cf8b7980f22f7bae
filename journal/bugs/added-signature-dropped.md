# added-signature-dropped

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** A draft that was published again with a third signature was confirmed, and no node kept that signature.

**Cause.** Ids and digests leave out signatures.

**Fix.** A node refuses a change that it holds under other signatures. To spread them would change digests, which older nodes must share.

**Test.** `KeyReplacementTest.aSignatureThatWouldNotBeKeptIsRefused`.

**Cost.** A new draft must be signed. A node that lacks the first copy still takes the second, and the others get that once a roster has voided theirs.
