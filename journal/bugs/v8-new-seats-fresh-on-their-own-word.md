# V8: new seats were fresh on each other's word

**Found by** an independent check on real processes.

**How it showed.** In the black-box check (`old-roster-file`, seed 202), a mesh of 7 grew to 16, and the new seats counted before they had caught up. Three founders were captured and one lost its disk.
That one and the 9 new seats turned `fresh` without 13 earlier blocks, which the other three founders held.

**Cause.** [D8's rule](d8-two-outages.md) lets a node be fresh if it lacks nothing that a wide majority holds, since that has an honest seat in common with any that decided.
That is true only under one roster. Ten seats that knew nothing were a wide majority of the new one.

**Fix.** For a life and a hold after seats have joined, and while an older seat holds a state that the node lacks, it must also be level with as many *older* seats as a catch-up has to read (`InformedQuorum`).

**Tests.** `UninformedSeatsTest`. `RosterInForceTest.seatsThatStartLate*` had demanded that 21 new seats be fresh without the block, which is this bug. It now demands that they are not.

**Cost.** Such seats say `stale`, and refuse confirmations, until the earlier blocks end or are renewed: up to 70 minutes. They take verdicts and make new blocks meanwhile.
Seats that run before they count, as the guide says, do not pay it.

**Left.** They still lack those blocks. Three founders who hold a block and three who deny it look the same as three who make one up and three who are honest ([L12](l12-blocks-that-few-hold.md)).
A wide majority that loses its disks under one roster is not affected: it gets the block from the pages that are left.
