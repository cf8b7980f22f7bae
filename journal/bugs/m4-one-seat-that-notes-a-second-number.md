# M4: one misled seat made a guest's id a 503 everywhere

**How it showed.** A guest's key was stolen, and a liar invited it again. A wiped seat got that invitation first, and had the thief's page when it next started. It then said that the thief's log came first.
With the liars that is more seats than can be liars, so the other nodes could not say which log the id names. The log was still read by its number. Found by an independent reviewer of the fixes.

**Cause.** [The note of guests](o1-a-guest-is-given-a-seat.md#a-thief-and-a-liar-o1-thief) outlives a disk, but the order of the invitations does not. The seat noted both logs, and went by that order.

**Fix.** A guest is not noted if another log of its key is noted, or has begun at this node.

**Test.** `FirstLogTest.aGuestsFirstThoughAWipedSeatHearsOfItsSecondNumberFirst`. It puts the thief's page on the seat's disk.

**Cost.** None.

## A new seat (M4-new-seat)

A seat with a new key had noted nothing, so it noted the thief's log if that reached it first. It now [takes over the others' notes](o1-a-guest-is-given-a-seat.md#keys-that-are-newer-than-the-guest-o1-forgotten) before it makes its own (`FirstLogTest.orThoughANewSeatDoes`).
