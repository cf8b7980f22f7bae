# O14: leaving shadow mode dropped what was only watched

**Found by** the outside checks of `237feff`.

**How it showed.** After a change from shadow mode with `watch` to enforcing without it, watched prefixes were dropped
until the node was fresh.

**Cause.** The shadow run's ledger, and its sets in the kernel, were inherited as blocks.

**Fix.** A shadow run marks its ledger, and its table with an empty set. An enforcing run inherits nothing from such a
ledger, and deletes such sets in the transaction that makes the rules drop.

**Test.** `EnforcerTest.nothingIsInheritedFromShadowMode`, `NftablesIT.whatTheKernelHeldOnlyToCount...`.

**Cost.** A line more in the ledger. After the change, blocks are enforced once the node has decided them again.

**What is left.** An older version left no marks, so upgrade first and leave shadow mode at a later restart.
