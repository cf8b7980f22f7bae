# clocks-ahead

**Found by** a model that wrote none of the code, reviewing the documented limits.

**How it showed.** Four of seven nodes started first on clocks that were a year fast. All seven stayed a year ahead, without their blocks.

**Cause.** After 10 s a bare majority's clocks were believed, whatever they said.

**Fix.** A time that is over 20 minutes beyond the saved one takes a wide majority of clocks. Latecomers could not overturn that, and fewer seats cannot be fresh anyway.
Asking for all but f would keep 10 right clocks of 16 from starting beside 6 slow ones.
Smaller errors were left to [clocks-minutes-ahead](clocks-minutes-ahead.md). They look like a short outage, after which a bare majority must write. Its stamps then bind the mesh.

**Test.** `WrongClocksTest`, `FewWrongClocksTest`

**Cost.** After a longer outage of all, a bare majority takes no verdicts until 60% are back, or the others are retired.
