# backdated-claim

**Found by** the simulator: `simulate --scenario slow-nodes --nodes 6 --seeds 1` at `6df230b7`.

**How it showed.** A liar claimed a true quorum with a time 43 s too early, where a block lasts 49 s. No honest claim was certified in time, so the state was `block` for 0.1 s and then `local`.

**Cause.** A seat that had found a quorum endorsed any earlier time for it, unless that was too late for any quorum: a life and 20 s behind the watermark.

**Fix.** A found quorum vouches only for times at most a life before its own. An older time must be borne out by the verdicts of that time, as at a seat that has found nothing. With this change alone, that seed passes at `6df230b7`.

**Why a life.** The block then lasts at least a hold from the quorum's first verdict, which is what the simulator demands when there are liars (`Reference.mayHaveEnded`). Fresh verdicts bear out any time in the last life anyway. An honest claim of an older quorum is still endorsed wherever its verdicts are, and a seat that lacks them claims its own.

**Test.** `BackdatedClaimsTest`: with a life of 60 s, a claim that is 59 s early is certified, and one that is 61 s early is not. The second fails without the fix. A first try used 100 s, which was refused for its age alone, and so proved nothing.

**A second fix.** The hold still counted from the quorum's first verdict, not from its last. So if a quorum gathered slowly, a liar could take up to 20 s and the watermark's lag off the hold: with two verdicts 50 s apart, a claim dated 65 s before the second was certified.
A find now vouches for its own time, and for earlier ones only back to a life before it was found. The block then lasts a hold from the find, which is all that an honest claim is sure to give. That is the last row of the test, which fails without it.
It was first `44fcf1ac`, which `a341b78f` took out only because the other tests had not been run.
