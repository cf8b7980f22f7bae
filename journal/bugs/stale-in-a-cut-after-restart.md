# stale-in-a-cut-after-restart

**Found by** the run of 1,000 nodes, and as S2 by [the final check](../final-check.md#what-failed).

**How it showed.** Restarted nodes said `fresh` before they had their evidence. If 30% of the seats were then cut off, the unharmed rest said `stale`.

**Cause.** Only a whole seat states a watermark, and to stay fresh took W of those. [The cache](slow-refill.md) does not help a node that has missed much: the nodes of S2 lack 21 MB, on links of 10 Mbit/s.

**Fix.** A seat that refills says up to when all that it has *found* is certified. A node that is fresh and whole counts that word, to stay fresh only. Since it was fresh, a block can be owed only for a later page, and it tallies those itself. If too few are whole to certify one, its own watermark stands, and it says `stale`.

The first draft was unsound. The refilling seat may hold the deciding page without the earlier ones, while liars carry its heartbeats across a cut and hide that page. So its word now comes with a hash of the logs that it no longer hears and of their ends, and counts only at a node that has the same hash and no gap. On a full link live seats seem silent too, so it gives that hash for three lengths of silence.
A page that a liar signs for the far side alone, while it shows an earlier head to this one, is not covered. To withhold `fresh` from a node until it is whole would have cured the case too, but takes minutes at size.

**Test.** `RestartedNodesTest`, and the cases `S2` and `stale-in-a-cut-after-restart`

**Cost.** 105 bytes in the heartbeats of a seat that refills. The refilling nodes themselves say `stale` in such a cut. A liar who leaves a hole in its log puts the others back on the old rule.

## Since then

[The ceiling](../ceiling.md) replaced the partial watermark. Seats that refill state ceiling times, and over f watermarks are enough, also to turn fresh.
