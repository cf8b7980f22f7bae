# handover-strands-acknowledged

**Found by.** A model that wrote none of the code, testing logs on real processes.

**Seen.** After a new key, 15 to 4,278 acknowledged entries were a 503 at every node, for good. An intact holder had them. A later page, which got a 503, was lost.

**Cause.** A closing of last resort listed late pages beyond its head, beside the lost one. No seat endorsed anything after the head until its line had passed every listed page, which it never would.

**Fix.** A seat endorses the listed pages up to the first that its line lacks. Alone that is unsafe: a thief's page 3 may be listed beside a true page 7, whose own page 3 is not. So a seat now consents only if its own page is listed at each listed number. Seats state up to 64 pages before their pledge, where they stated 4, and a proposer lists only what its own line lacks.

The same mistake was in the next closing, which could take a thief's page that a mark had stepped onto while its row was unmet. A seat now speaks for its line only up to that limit.

**Not taken.**

- To demand a head that covers every held page. W seats can close while the only holder is away.
- To count the marks of W old seats. It fails when many keys are replaced, and two terms' counts can prove rivals.

**Left.** If every consenting seat that marked an acknowledged page has pledged over 64 lost pages after it, or has forgotten the hashes between, and its holder is away, it is not listed. It then looks like a thief's page. A forced roster takes it in. Most of that has [since been fixed](unreadable-after-a-closing.md).

**Cost.** A row may list 256 pages, up from 32, and older nodes refuse that. A seat that cannot tell its own page at a listed number objects. If it is needed for W, the change waits for another seat, or for force.

**Test.** `ClosingCoversTest.pagesThatAreListedBesideLostOnesAreRead`, among 5, 7, 11 and 20 seats, and `model/rosters-pages.h`.
