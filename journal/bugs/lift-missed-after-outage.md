# lift-missed-after-outage

**Found by** the simulator, seed 960030.

**How it showed.** A node was suspended during a lift, and woke among 6 honest seats of 11 and two liars. It held the lift's certificate, and kept the block for over 10 s, marked `stale`.

**Cause.** A stale node lifts once it [has what most seats have](bare-majority-keeps-lifted-block.md). To save work, that was computed only while the node was out of touch with W seats, on the guess that a node in touch soon turns fresh.
Since the ceiling that is not so. The liars' heartbeats made W, and had no ceiling times for this node. So it was whole, never fresh, and never counted as having a majority.

**Fix.** Being in touch with W seats counts as being in touch with most.

**Test.** `LateLiftsTest.alsoIfALiarBringsItInTouchAndNoFurther`

**Cost.** None.

## The seeds that were listed with it

Each was run again at its own commit. None gave an answer without its `stale` mark.

| seed | commit | what happened |
|---|---|---|
| 960769 | `820c581b` | Three seats wrote pages in a cut of 12 minutes, which expired unread. Their logs stayed out of reach, so a small quorum of clears went on waiting, with its wait certified. That is [a stated limit](../../docs/limits.md), which the judge does not excuse |
| 960997 | `820c581b` | A seat was added between power cuts of all, and no node turned fresh in 20 s. Only the trace was read. [That way to change a roster is gone](../seal-and-handover.md) |
| 961074 | `820c581b` | The mesh turned stale as a seat was added, so clears got no certificate. The new seat then showed the block that all others showed. Only the trace was read |
| 18, with 11 nodes | `da1047c5` | Two rosters came 4.7 s apart while two keys had forked. The mesh was sealed for 8.5 s, since the second roster began the closing again, and a forker's row waits 3 s. A sealed seat states no watermark, so all said `stale` for a moment. The seed takes another course today, and nothing was changed for it |
