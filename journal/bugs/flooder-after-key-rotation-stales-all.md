# After new keys, a flooder kept its weight and made all nodes stale

**Found by** a model that wrote none of the code, testing captured seats on real nodes.

**How it showed.** The five honest seats of six rotated their keys. The sixth then wrote beyond its quota, which had never changed. It kept a weight of 1, and the others turned `stale`.

**Cause.** A node that had not seen a roster take effect guessed that the quota might have been higher. For 70 minutes it excused every flooder, and yet dropped their verdicts and withheld its watermark for them. That held for a new key, and for a node that was down during any change.

**Fix.** The doubt is deleted from `EvidenceStore` and `Retention`. `repmesh roster` states in each roster the shares of those before it (`EarlierShares`). A node takes the largest that it has missed, and holds it for as long as one that saw the change. Its record has a copy in the data folder, for the seat's next key.
A roster from an earlier release's tool states nothing. A node that may have missed one before it then holds no seat to a share in that time, so it drops nothing, and has nothing to doubt.

**What it costs.** The roster has no dates. So in a mesh whose quota was ever lowered, a node with both folders new allows the higher one until 72 minutes after the last change. A flood may then fill its memory, and it says `partial`. The first roster that this release's tool makes states only the one that it was made from.

**The option that lost.** The closing has a date, but every seat would have to check one more field of it, and a forced roster has none that can be trusted.

**Test.** `LowerQuotaTest.aNodeThatMissedRostersWithTheSameQuotaStillKnowsAFlooder`. Four of its other cases expected `partial` or `stale` of a node that had missed a quota, and now expect the verdicts.
