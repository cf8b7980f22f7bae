# slices-miss-syn-flood

**Found by** a model that wrote none of the code, testing the sensor's fixes.

**How it showed.** 2,000 failures in 8 s gave no verdict if 1% more came two minutes late. Nor did 280 in 29 s, a minute after a stray one.

**Cause.** [Twelve slices of 10 s](syn-window-is-a-minute.md) made a ring, where a late record erased the newer count in its place. Three slices could hold only 25 s of a burst.

**Fix.** Tries count by the second. A key keeps its newest 90 seconds that had a try, and only those take room. A ring of 120 seconds would have taken 130 MB in ordinary traffic.

**Test.** `TriesByTimeTest`, all of which failed before.

**Cost.** Less memory for keys with few tries, and about 100 MB if all 90,000 fail in every second. A window's ends are whole seconds, so a burst that takes over 29 s can lose its first or last one. A window of 31 s would accuse under the threshold.
