# unreadable-after-a-closing

**Found by.** Reading, as what [an earlier fix](handover-strands-acknowledged.md) had left. A test then showed it.

**Seen.** A log had three acknowledged pages, whose only holder was away during a change of roster, and 194 lost ones after them. The holder came back, and the entries stayed `disputed` at every node.

**Cause.** There were two.

- The row had room only for the last 64 lost pages. A seat that had not met it endorsed nothing else, so too few endorsed the acknowledged ones.
- The seats that had met it were witnesses with empty disks. Repair sought every page from the mark down, which was a lost page. So they never fetched the earlier ones, and did not endorse them either. That needs no change of roster.

**Fix.** A seat endorses a head on its line that over f others have endorsed in this term. One of those is honest, and has checked that the head is no rival of what the row lists. A quarter of the checkpoints' makers list their marks to ask that.
Where nobody shows the way down from the mark, repair seeks the pages before it one by one, by the hashes that the seat remembers.

**Not taken.** A longer list. Any bound leaves the same bug behind it, and a closing must fit a frame.

**Cost.** A pass of repair over a log with a lost page makes one more search in vain.

**Left.** Over f seats that remember the pages must still have their keys. Otherwise the holder looks like a thief's dupe, and a forced roster takes its pages in. Pages behind expired ones, after a forced roster with few honest survivors beside liars, look like a liar's too. Both are in [the limits](../../docs/limits.md#reads).

**Test.** `ClosingCoversTest.pagesThatNoListHadRoomForAreReadOnceTheirHolderIsBack`. It failed with the first cure alone. `model/rosters-pages.h` shows that to follow over f seats confirms no rival, and that to follow f does.
