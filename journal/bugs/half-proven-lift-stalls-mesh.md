# half-proven-lift-stalls-mesh

**Found by** a model that wrote none of the code, testing liars on real processes. So was [liar-splits-a-lift](liar-splits-a-lift.md), which has the same cause.

**How it showed.** One of 7 seats was stopped. Two cleared a prefix, and a third accused it half a second later. All six were `stale` until the seventh returned, and other lifts waited. One liar could do the same, by showing its true heartbeats to two nodes only.

**Cause.** A seat held its watermark back for a lift that it took all seats to be able to prove. But which logs are in reach is not the same everywhere, and need never become so. The provers were too few to certify the lift, and too many to do without.

**Fix.** The clears themselves are the same everywhere. A lift that has no certificate after 4 s gets one for its wait, which marks the block at every node. That frees the watermarks.
At first a wait could be certified just after a heal, for a lift that only awaited its review. `OwedWorkTest` showed that once the order of reviews changed.
Two other cures were not built. Counting the accusers again leaves the liar's way open. A time limit would bring [many-lifts-late](many-lifts-late.md) back.

**Test.** `SplitLiftsTest`

**Cost.** A further kind of finding. The mark stays until the block is lifted, renewed or over, even if the clearers lose their weight. Waits are certified at 2,048 a second, so over 10,000 split lifts at once still make nodes `stale` for a while.
