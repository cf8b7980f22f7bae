# old-roster-votes-replayed

**Found by** a model that read the code, and first played in the simulator. So was misled-through-two-rosters, which has the same cause.

**How it showed.** Ten seats grew to 16, while three liars kept four founders on the old roster and made a false block there. After one more change of roster every node took that block: from the liars, who had kept the seven heartbeats, or from the four when they returned.

**Cause.** A vote under any earlier roster counted if it was from before the last change. It should have been from before the end of its own roster, which a node may not know.

**Fix.** Such a vote counts only if the new roster's lineage and dates show that no other can have come between. That is the same at every node.
A rule from each node's own memory would keep more votes. But nodes would then differ on old certificates, and by reasoning could keep each other `stale`.

**Test.** `TwoRostersLaterTest`

**Cost.** When seats join at once, or a roster is skipped, saved certificates lapse. A node that was down meanwhile keeps its blocks as inherited until it has new ones. A roster that names no base, as an earlier version's command makes it, is checked only for added seats.
