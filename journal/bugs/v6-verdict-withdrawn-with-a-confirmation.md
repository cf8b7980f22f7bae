# V6: a verdict got 503 at a node that could write

**Found by** an independent check on real processes.

**How it showed.** In the scenario `disks`, with 9 of 20 cut away, a node answered a plain verdict "this node lost touch with the mesh" as it turned stale.

**Cause.** A node that turns stale withdraws a draft that confirms, and it gave up all the requests in it. Since [D9](d9-both-sides-fresh.md) a stale node can often still write.

**Fix.** The verdicts that still wait for an answer go into the draft that takes its place. Both drafts are of one page and only one is ever sealed, so each is logged once.

**Test.** `StaleConfirmationTest.aVerdictThatSharedADraftWithAConfirmationIsLoggedOnceAsTheNodeTurnsStale`.

**Cost.** Such a verdict takes one more round of storing, within its old deadline. At a node that is cut off, its 503 comes at that deadline instead of at once, and it may be logged after the cut, like any that was drafted.

**What is left.** Nothing known.
