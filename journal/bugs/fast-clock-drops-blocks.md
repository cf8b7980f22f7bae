# fast-clock-drops-blocks

**Found by** a model that wrote none of the code, testing decisions on real processes.

**How it showed.** A node that started on a fast clock, before its network was up, lacked its saved blocks until it was fresh.

**Cause.** They were judged by a guess of the time, and again only when the node turned fresh.

**Fix.** Whatever was judged by a guess is judged again when the time is first known.
Until then the node still goes by its clock, and says `stale`. Going by the saved time would bring ended blocks back after every long outage on a right clock.

**Test.** `WrongClocksTest`

**Cost.** None.
