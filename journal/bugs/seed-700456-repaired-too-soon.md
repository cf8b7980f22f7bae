# Scaled seed 700456: `repaired` without a page

**Found by** the outside checks of `237feff`.

**How it showed.** At `237feff` a node was put back to a disk from before a guest had joined. Four seconds later it said `repaired`, with no page of that guest's log.

**Cause.** New pages get one review's time to arrive, so a log was checked up to what had been heard at the review before. The node had learned of the guest
before its news: at one review it had heard page 0, and at the next page 19. The log was then live, and whole up to page 0.

**Fix.** Only a log that is already repaired gets that time. Any other is checked up to the last page heard.

**Test.** `LateHeadTest`. With this change the seed passes at `237feff`.

**Cost.** `repaired` can come later by the time that a page in flight takes to arrive.
