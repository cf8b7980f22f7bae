# M1: a thief's set-back made an acknowledged entry unreadable

**Found by** [an independent review](../review-third-log-fixes.md).

**How it showed.** A key was stolen just after an acknowledgement. Its thief set the log back, and proved a fork 0.7 s later. Every witness had the true page and one liar showed another. Reads of the entry were a 503 for good.
No node was cut off, and without the set-back the entry was read.

**Cause.** [G4's fix](g4-a-set-back-settled-a-forgery.md) counted unsettled pages from before a set-back as unchecked again. All witnesses did that at once, and after a fork only a witness that has checked a page can prove it.

**Fix.** Those pages stay checked, and are only kept unsettled until the witnesses have been asked (`UnsettledPages.hold`). So a local read still takes a poll, which is all that G4 needs.

**Test.** `SetBackByAThiefTest`. G4's test is unchanged.

**Cost.** One write of the list of unsettled pages. No format changed.
