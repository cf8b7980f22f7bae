# One page of rules for acknowledging, freshness and changes of roster

*Status: stands. Subject: the whole design.*

**The problem.** Three causes of losses and wrong answers met in the checkpoint: an acknowledged page could look like a forgery, `fresh` did not cover all that was acknowledged, and a roster took effect without the old one. Each cure leans on the others' quorums, so they were drafted together, by reasoning alone. Each part was then modelled, and [a reader attacked the page](attacking-the-rules.md).

**What held it together.** Every acknowledged page has at least W receipts under one roster. Freshness and the handover rest on nothing else, so the three could be built side by side, whichever way of acknowledging won.

## What the draft got wrong

| the draft | what was built | why |
|---|---|---|
| Acknowledge on 70%. A second vote, the commit, lets a reader go by most marks | [80%, or W seats that have the page as final](two-ways-to-acknowledge.md). No second vote | With 70% the model found a page unreadable, or two 200s that differ. The commit allowed two final heads, by votes on different page numbers |
| One checkpoint carries final heads, the ceiling and the closing | Three carriers | Heads with their hashes take 108 kB at 3,000 seats, and a sync. [A ceiling](ceiling.md) needs only numbers, and a closing is rare |
| A ceiling time goes by receipts | By marks | An author's own pages, and a closing's heads, then count with no rule of their own |
| A watermark never passes the covered time | The covered time as it stood before the oldest finding that waits | Otherwise a node could be `fresh` 19 s after a block was due |
| A closing's heads turn final | [They are pledged](seal-and-handover.md) | Two closings of one roster can both be signed, and differ in length |
| W seals of a rival term show that it confirmed nothing | The word that a seat never entered it | A rival that had run behind a cut would have lost its pages |
| Wait some seconds for a split log to settle, and then close it | The old roster's marks go on counting | No wait tells the two branches apart |
| A seat gives a receipt only once it has synced every page above its final head | Built later | [marked-page-lost](bugs/marked-page-lost.md) |

So most of the draft's mechanisms were wrong, and its one shared invariant was right. The reader's first pass came before the code, and was the cheapest step: it named 25 faults.

## What it cost

The guess was that these cures would shrink `core`, since each replaces several patches. They did not. `replication` and `certification` lost about 1,500 lines between them, but `sync`, `handover`, `membership` and `migration` gained about 3,900.

## Left for later

A page that flows without being acknowledged, as in an even cut, was drafted and not modelled or built: a maker lists the gap-free pages that it has, and a page over 10 s old gets its receipt only once over f watermarks cover a ceiling that has it. The ceiling now goes by marks, so that rule has to hold back the mark, and not only the receipt.

It has since been [built, without that rule](long-tail.md).
