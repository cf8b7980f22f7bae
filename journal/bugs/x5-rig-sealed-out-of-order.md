# X5: the rig sealed a simulated seat's pages out of order

Who found it was not recorded.

**How it showed.** On a busy machine `RigIT` failed with "a page of log 44 was sealed out of order", and four blocks that needed the rest of two such logs counted as missing. The real node was not at fault.

**Cause.** Each page had a timer of its own. From reading, a stall between reading the clock and setting one puts it behind the next page's.

**Fix.** Whichever timer comes due, it seals its author's oldest draft. `RigIT` is unchanged.

**Test.** `SealOrderTest`. **Cost.** None.
