# One list freed a network that another still named

**Found by** a model that wrote none of the code, reading the policy.

**How it showed.** A network in two imported lists was freed when the first dropped it.

**Cause.** Only the first list got an entry for it.

**Fix.** Each list has its own entry, and its changes replace only its own. The first fix caused [import-draft-revives-deny](import-draft-revives-deny.md).

**Test.** `PolicyCommandsTest`, in every order of three lists.

**Cost.** None.
