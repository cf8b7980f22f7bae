# A new key in another file lost the allowlist

**Found by** a model that wrote none of the code, testing the policy and the allowlist.

**How it showed.** After `roster rotate` and a wipe, the node allowed nothing, and blocked a partner.

**Cause.** The copy beside the key is named after the key's file. So are the enforcers' ledgers.

**Fix.** A label beside them names the seat, and a start takes over the files of its seat.

**Test.** `OperatorTest`, and its case.

**Cost.** One small file.
