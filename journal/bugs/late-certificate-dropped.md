# late-certificate-dropped

**Fixed where seats are added,** and wherever W − f seats' votes were heard. [A part is left](#what-is-left).

**Found by** the simulator's scenario `overload`, with 5 founders and no liars: seed 7900352 on `514f5c06`, and seed 8100022 after "Mark paused early blocks that may be older than the pause".

**How it showed.** A block was a bare quorum, and seats were added. In the first seed one node showed it as `block` for a second. In the second, nine of ten did, and the first of them dropped it after 4 s.

**Cause.** The seats had endorsed the claim before their seal, and cuts held the votes up. A closer waits only briefly for certificates, so the closing lacked this one. The votes then came, and completed it. The new term keeps only what its closing has, since liars may own an earlier roster. Under the new roster the block was no quorum. The first seed was traced by its messages, and the second only by its events.

**Fix.** As a term begins, a node recalls each claimed quorum that W − f old seats have vouched for, or that it had found in its own evidence under the old roster. The new term then certifies it. So a seat endorses only what its own evidence bore out or what is true by counting, as everywhere else, and no vote of a liar stands in for evidence. Seats that are about to count have that evidence too, since they run before their date.

A node recalls nothing unless it saw the old seats sign the closing, under 10 s ago. The first attempt asked only for the 10 s. But nodes that liars have kept on a roster two terms old can be in step with the latest change, and with the liars could be W − f seats.

**Why the old roster's liars cannot steer it.** A node reads its evidence by the old weights once, as the term ends. Until that moment the old roster was in force, and its liars were under 20%, or they could have certified anything themselves. So a quorum of 21% then had an honest accuser. Liars who come to own that roster later have nothing to work on: what is recalled is fixed by then, and no message adds to it. To be late does not help them, since a node recalls only within 10 s of the change. What is assumed is that the old roster stays under 20% for those 10 s.

**Cost.** One pass over the open claims at each change. A bare quorum that was claimed just before seats began to count now blocks, as it would have a second earlier. If only some seats recall one, they state no ceiling time for up to 5 s. Nothing that is sent changes. Earlier releases recall nothing, but count what W − f seats do.

**Test.** `LateCertificatesTest`. One node gets the certificate and is cut off, and the others add seats. Its four cases failed before. `aQuorumThatFewSeatsHadFoundIsNotCarriedOver` shows the other side.

## What is left

The roster retires an accuser, and under W − f votes reached the seats that stay. Their evidence then has no quorum, since a retired key weighs nothing as soon as it is known. The one node's certificate rests on retired keys, which may be stolen by the time that it is shown. To take it would let a liar with discarded keys block anything, so it stays dropped. `LateCertificatesTest.soDoesOneWhoseAccusersAreRetired` is expected to fail.

## The first attempt

It is the commit "Vote again on quorums that the last term left open", and the next one takes it out. It has no new message, and leaves the closing alone.

As a term begins, each node looks at the last term's ballots, and recalls the quorums that may have a certificate somewhere, as [a seat does after a start](../../docs/protocol/certificates.md). The new term then claims and certifies them. A node that had the old certificate keeps the block until it is current, and by then has the new one. Nothing is recalled under a forced roster, or by a node that is over 10 s late.

| recalled | seed 8100022 | the test's four growths | its retirement |
|---|---|---|---|
| nothing | fails | fail | fails |
| what W − f old seats have vouched for | passes | not run. The others hear two votes of three | not run. The same |
| also a block that over f have, if no seat was retired | passes | pass | fails |

Seed 7900352 had taken another path by then, and passes without a cure. With the last row, 8 more overload seeds, 27 seeds of nine scenarios of rosters, and about 30 classes of tests passed.

**Why it is out.** Over f votes are all that a node can count on, since W signers of a certificate and W of a closing have no more in common. But f of those can be liars. Then one honest seat, whose evidence has 20%, makes all endorse a block that their own does not bear out. So liars could steer, which is worse than this bug.

W − f votes are safe by the same argument as counting, since every seat would have counted them but for its seal. They leave the blocks whose votes few have heard, which the node's own evidence now covers.

**What failed on the way.**

| attempt | why |
|---|---|
| Recall only what the evidence no longer *bears out* | Two of ten are 20%: every seat would endorse that, but none finds it, so none claims it. It has to be what the node has not *found* |
| Let go by the rules for a start, unchanged (by reading) | Ceiling times from the last term's heartbeats would end the recall in its first tick, so only those from 2 s on count. And a quorum that is borne out, but that new rules refuse, would keep the mesh `stale`. So all go after 5 s |

| other option, by reading | what it would leave |
|---|---|
| The closing takes what a closer has endorsed | W closers and W endorsers may share just one honest seat, whose word looks like a liar's. And earlier releases consent to no closing with an uncertified claim |
| On over f votes, only a seat that endorsed it recalls it | Blocks that fewer than W new seats endorsed or still bear out |
| A closer waits longer | A vote behind a cut never comes |
| A seat that has consented shows no new certificate until the term begins | The N − W seats that have not consented, as in the first seed |
| A seat vouches in the new term only for certificates that it held | Blocks that fewer than W seats held, as in the first seed |
