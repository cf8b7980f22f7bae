# events-differ-from-list

**Found by** a run of 1,000 nodes, whose differences were [the driver's](../full-size.md#two-races-in-the-driver). A model then read the code for any way in which the product could do the same, and found one.

**Cause.** An allow that moves over 20,000 prefixes is announced in steps, and one that is undone meanwhile cancels what was still to come. A stream that began in between was sent the new states, not the announced ones. Of 25,000 blocks, its copy then lacked 5,000 for good, or kept 5,000 that were allowed. That run had no allows, so it is not what happened there.

**Fix.** The resend has each prefix's change announced before it reads the state.

**Test.** `StateResendTest`

**What is by design.** Events name a whole prefix where the list has its pieces, and a denied block is `denied` in events and stays in the list. A block leaves the list at its end, and the events at the next tick.
