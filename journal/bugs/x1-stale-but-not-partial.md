# X1: a stale node called its evidence whole

**Found by** the outside checks of `237feff`.

**How it showed.** `CutOffIT.aSiteThatIsCutOffTurnsStaleAndResyncs` failed once on a busy machine: a node that had been cut off said `stale`, and not yet `partial`.

**Cause.** The node was wrong, not the test. `partial` meant only that the node had stopped tallying. It turns stale by a time that can be older than that of its
evidence, and goes on tallying for longer still if its peers were as late. In between it gave a `support` that lacked 8 s of verdicts, as whole.

**Fix.** A node that is not fresh says `partial`.

**Test.** `StaleIsPartialTest`, which failed in all three cases. `CutOffIT` is unchanged.

**Cost.** None.
