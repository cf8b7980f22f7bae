# P5: news that had leapt a gap passed for a check of the pages before it

Who found it was not recorded.

**How it showed.** A thief sealed another branch, longer than the true one, and [set the log back](s3b-stamps-in-the-future.md) over all of it. Every node followed the new page, which contradicted nothing that it held.
A wiped witness was offered none of the true news, since that was passed over. It took the thief's pages, found that they led to the news, and vouched for them. A local read gave the forgery.

**Cause.** [A run counted as checked](c1-pages-beyond-the-end.md) if it led to news that had stood for 2 s. But news goes on across pages that are passed over, or are too old to matter, and nobody has compared those.

**Fix.** If the run is over 10 s old or has a set-back, most witnesses must also say that they have the log up to that news with no gap. An honest one that has the true branch cannot, unless [that is the longer one](g1-a-shorter-branch.md).
Liars can be most of them, so if any names another page, that page is fetched, and the run must stand for 2 s more.

**Test.** `ForgedPagesTest.aWipedWitnessDoesNotTakeNewsThatHasLeaptAGapForACheck`.

**Cost.** One inventory of each such log after a wipe or an absence, repeated every few seconds while most witnesses lack it. Until then a local read takes a poll. No format changed.

**What is left.** From reading: liars who are most of the witnesses can still do it if no honest one answers. That is [C3-silenced](c3-read-believed-the-author.md), but the keepers are not asked.
