# restore-of-all

**Open.**

**Found by** a model that wrote none of the code, testing restores on real processes.

**How it showed.** Under load, every data folder was put back from a copy that was 7 s old, with `last-seal` current. Some authors then answered 503, "too few seats have stored its last page", and named seats that were up. That outlasted `recover` and a restart. It happened in 3 of 4 restores, among 7 and 13 seats, and at `c70dadfb` too. Plain restarts never did it.

**Likely cause,** not traced. All copies of some pages are gone, which is beyond the bound on lost disks. The seats' marks are below those pages, and the author's tail has dropped them, so no seat can tie the next page to its mark.

**What helps.** A new key. Two of seven nodes were stuck, and both took posts within seconds of starting with one. The manual now says so. The status still does not.

**Test.** The case of this name, which is expected to fail.
