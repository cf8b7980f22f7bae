# P4: witnesses that had missed a page outvoted those that held it

Who found it was not recorded.

**How it showed.** An entry was acknowledged by 9 of 16 seats while 7 were cut off. Its key was then stolen, and the thief gave those 7 another page. With two more liars they were
most of the witnesses. After the cut every node read the forgery, and a holder whose disk was replaced fetched it and said `repaired`. At 7 seats one liar was enough for a local read.

**Cause.** Most witnesses, and more than can be liars, counted as a proof. But an honest witness that lacks a page takes whichever the key has sealed, and two majorities may share only liars.

**Fix.** Once a log has forked, a branch is proved only if the other witnesses, silent ones too, are too few to be the honest holders of another (`LogWitnesses.areEnough`). That holds for reads and for repair.
While the cut lasts nobody knows of the fork, so a read without `local` holds every log to that rule, and so does its word that a log ends.
A local read is a 503 if more witnesses have checked another page than can be liars, and its own is not proved.

**Test.** `MissedPagesTest`.

**Cost.** A forked log takes 10 of its 15 other witnesses at 16 seats, where 8 would do. A read without `local` takes 11 of 16, or 5 of 7, where a bare majority would do: it can be a 503 while over 30% of the seats are silent. Nothing changes above 35 seats. No format changed.

**What is left (P4-disputed).** Such an entry stays on its holders' disks, and a disk that is replaced warns. But only a local read gives it, and none if the others took the thief's page before they noticed the cut (`andTheEntryCanBeRead`, expected to fail).
The two sides then look alike, and nobody can tell which came first. So no fix exists while a bare majority must acknowledge, as is [promised](../../docs/testing.md). With over 60% of the seats the two sides would differ in size,
but lying holders could still leave a doubt. To rule that out takes over 70%, and a mesh with 40% cut away would then take no verdicts.
From reading: above 16 seats the true holders can be stand-ins, and above 25 fewer than the liars. They are then still outvoted. To count them, any two liars would have to be able to stop the reads and the repair of a captured seat's log.
