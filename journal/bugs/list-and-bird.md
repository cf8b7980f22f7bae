# list-and-bird

**Found by** a model that wrote none of the code, reading the documented limits.

**How it showed.** A machine that was restored from an old snapshot emptied its list before it knew its blocks.

**Cause.** The list's age was taken for proof that its blocks had ended.

**Fix.** That rule is gone, with the file that dated the list. The list stays until the node has caught up, or has run for a lease.

**Test.** `EnforcerTest.afterAnOutageOfOverALeaseAListStaysUntilTheNodeHasCaughtUp`

**Cost.** A node that starts in a cut after a long outage keeps ended blocks for up to a lease. BIRD's two limits in `docs/limits.md` stay.
