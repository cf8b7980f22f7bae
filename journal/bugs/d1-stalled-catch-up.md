# D1: liars kept every restarted node from tallying

**Found by** the outside checks of `237feff`.

**How it showed.** Three liars of 16 left two logs that nobody could pull with one honest node, and seconded that node on one log or the other in
each poll of heads. No restarted node tallied again, so a rolling restart ended all blocking. Scaled seed 722 at `237feff` was the mild form: one wait of 24 s,
at so many nodes that a bare majority stayed stale for over 20 s.

**Cause.** `MissingPages` counted stalls for each log, and forgot a log's count once it was missing from one poll.

**Fix.** A catch-up has one budget for the time in which no more logs are missing than there can be liars: 8 s in which no page comes, or 24 s in all.
It does not matter which logs they are, or how many polls it takes. Once it is spent, each poll waits a second and leaves the rest out of the tally until they arrive.
Only a tally that starts or stops, a new roster or a loss of the majority renews it.

**Tests.** `StalledCatchUpTest`, `MissingPagesTest`.

**Cost.** An honest log that no holder serves for 8 s is left out of the node's own tally until it comes, where that took 24 s. Blocks that rest on it come by the lane meanwhile.

**Left.** With more logs missing than there can be liars, a node waits as before: that takes an honest log of which every holder is away, besides one bad log for each liar.
