# Accusations that were lives apart held a lift back for good

**Found by** a model that wrote none of the code, checking a record of real nodes.

**How it showed.** A quorum of clears waited for two dead seats of 7. Two single accusations followed, over a life apart. With all seats back and no support left, every node kept the block until its end.

**Cause.** `FoundLifts` added up every seat that had accused since the clears, over any number of lives, and kept that sum in its copy. So f liars and a few stray accusations in an hour could hold a cleared block too.

**Fix.** Accusers count in two groups, and the larger stands. The early ones are those within a life of the clears, or up to when the node saw them: theirs is the renewal that liars could hide as they top up old clears, so the copy keeps them. The later ones count only while they could still be part of a quorum, and only if some log is out of reach.
With every log in reach and no verdict expired, the tally alone decides.

**What it costs.** A lift that has waited for over a life takes a second tally in each review. A quorum that begins after the clears were seen, and stays hidden for over a life, no longer holds the block. It would not have made one either.

**Tests.** `AccusersOfALiftTest`, and the case `record/waiting-lift-never-ends.py`.
