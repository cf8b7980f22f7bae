# new-keys-forget-debts

**Found by** a model that wrote none of the code, testing the fix of [wiped-majority](wiped-majority.md).

**How it showed.** Five of seven machines were replaced by empty ones with new keys, in a cut. They turned `fresh` without blocks or debts, and at the heal the other two dropped theirs.

**Cause.** A new key counted as having forgotten nothing, since W seats are ready before its roster takes effect. But after a retirement the next roster's seats may show that to each other, and empty ones did. Lacking any proof of a roster, they also took each other for most founders, and founded the mesh again. The first fix missed that, and still lost the debts.

**Fix.** A key that begins on an empty data folder, under a roster with a retired key, has forgotten until it has caught up. It founds a mesh only with all founders. A seat that started before the roster which retires the others is not covered.

**Test.** `SavedHistoryTest`

**Cost.** If W seats are reached only with replaced machines, and another seat is away, the roster waits for that seat or for `recover`. In a mesh of three, one of each is enough.
