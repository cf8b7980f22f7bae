# retired-accuser-completes-a-block, retired-block-stays

Neither is a fault of the nodes. In both, the opposite answer would end a certified block.

## retired-accuser-completes-a-block

**Found by** the test suite at `f19a2808`: `simulate --nodes 6 --seeds 32`. A `stale` node began a block at 20.8%, 10.5 s after a roster had retired one of its two accusers.

**Trace.** That commit was run again, with each claim and vote of the prefix printed. A liar had claimed the quorum again and again, each time to a few seats. They endorsed it, as they should from 20% on. Three of them lost power, the roster came, and they started. They [recalled their votes](../durable-votes.md), claimed the quorum, and were W − f, so all counted it.

**Why they are right.** With the liar those three were a certificate, which one of them may have shown in its last moment. They have the same disks whether it did or not, and a block that was shown must outlast both the loss of power and the roster.

**Fix.** The judge allowed only the rosters of the last 10 s. It now also allows one under which W − 2f honest seats stopped, while those run and have not caught up. With fewer, liars cannot reach W − f. With that change alone, the seed passes at `f19a2808` on the same course.

**Test.** `LostAccusersTest.soDoesOneThatMayHaveBeenCertifiedAsItsVouchersLostPower` plays both histories.

## retired-block-stays

The cure that was proposed is that a roster voids the certificates that needed its retired keys, once the cut has healed. It was not built, because of these two histories:

1. The roster is published on the small side of a cut. The large side then certifies a block on the verdicts of the seats that it retires.
2. The large side certifies that block. The roster, signed at the same time as in 1, is then published on the small side.

In 2 the block must stay: no change of roster ends a certified block, or a liar could join a quorum and end it by getting itself retired. After the heal, only the small side's word tells the two apart, and that may be one liar's. Where over f seats can tell, to void the block would still take back what `fresh` nodes have shown as certified. To keep it breaks no promise, since it had 20% of the roster in force, and so an honest accuser.

**Test.** `LostAccusersTest.aBlockThatWasCertifiedBeforeARetirementReachedItsSeatsStaysEverywhere` plays both.
