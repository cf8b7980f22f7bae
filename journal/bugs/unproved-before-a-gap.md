# unproved-before-a-gap: refuted

**Suspected** from [the design of final heads](../final-heads.md#pages-before-a-gap): once a page is lost on every disk, those just before it cannot be proved, nor any before it from about 80 seats on.

**Why not.** Holders have since come to vouch for all that they have proved, and to be [over f](../public-holders.md) at any size.

**Test.** `RepairTest.allPagesBeforeOneThatEveryDiskHasLostAreReadAtAnyNode`, at 7 and 86 seats.
