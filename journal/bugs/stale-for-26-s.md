# stale-for-26-s

**Found by** the simulator's seed 920060, at `32a8cf83`.

**How it showed.** Five connected nodes turned `stale` ten seconds after another seat got a new key. The 26 s in the judge's message were how long one had been connected.

**Cause.** Liars had completed a certificate for their favoured nodes alone, and it needed the old key's vote. When the outgoing roster stopped certifying, those five emptied their histories. A print in that commit's `recountIfNeeded` showed the same claim at all five.

**Fix.** None of its own. Since [a certificate takes W counts](../late-certificates.md), liars cannot complete one for a claim that the other seats will not vouch for.

**Test.** `UnevenEvidenceTest.aCertificateThatNeedsAReplacedKeyMakesNobodyStale`. It was not run at the old commit

**Cost.** None.
