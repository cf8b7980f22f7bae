# late-certificate-dropped

**Open.**

**Found by** the simulator's scenario `overload`, with 5 founders and no liars: seed 7900352 on `514f5c06`, and seed 8100022 after "Mark paused early blocks that may be older than the pause".

**How it showed.** A block was a bare quorum, and seats were added. In the first seed one node showed it as `block` for a second. In the second, nine of ten did, and the first of them dropped it after 4 s.

**Cause.** The seats had endorsed the claim before their seal, and cuts held the votes up. A closer waits only briefly for certificates, so the closing lacked this one. The votes then came, and completed it. The new term keeps only what its closing has, since liars may own an earlier roster. Under the new roster the block was no quorum. The first seed was traced by its messages, and the second only by its events.

| option, by reading | what it would leave |
|---|---|
| The closing takes what a closer has endorsed | W closers and W endorsers may share just one honest seat, whose word looks like a liar's |
| A seat that has consented shows no new certificate until the term begins | The N − W seats that have not consented, as in the first seed |
| A seat that was in step vouches in the new term for what it held, as for [recalled votes](../../docs/protocol/certificates.md) | Blocks that fewer than W seats held, as in the first seed |

None was built.
