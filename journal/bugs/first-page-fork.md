# first-page-fork: a snapshot from before the first page acknowledged entry 1 again

**Found by** a model that wrote none of the code, comparing the limits with the promises.

**How it showed.** Three of 5 founders stored a first page in a cut, as the mesh grew to 11. Its author was put back, started among the other nine, and used the number again.

**Cause.** A key without pages asked only the present roster, once all but f had answered. That spares a new key the rosters before it, but it skipped those since as well.

**Fix.** It also asks each roster from the making of its key on, or from the last that its tail names.

**Test.** `StartTest.itRepeatsNoneEitherIfMostFoundersHaveJoinedTheNewSeats`.

**Cost.** A seat that first starts after a later growth also waits for about 70% of the seats before that growth, or for `recover`.
