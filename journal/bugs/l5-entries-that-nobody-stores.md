# L5: entries that nobody stores made a liar's log unreadable

**Found by** the outside checks of `237feff`, among the documented limits.

**How it showed.** A captured seat seals a page far beyond its last entry. A read that runs into the gap is a 503, so `repmesh log --all`, the runbook's first step, printed nothing of the last 10,000 entries.
Nodes could also hold different old pages of a liar, and each gave its own.

**Fix.** The 503 names the first entry that cannot be given, and `repmesh log` then reads up to it, prints those, and exits 1. A read compares the holders' pages, and so proves a fork [instead of giving either](c3-read-believed-the-author.md).

**Tests.** `LogCommandTest`; `OldPagesTest.entriesThatNobodyStoresHideNoneBeforeThem`; `TwoFacedLogTest`.

**Cost.** A second request.

**What is left.** The read that runs into the gap stays a 503. It has two answers to choose from: a 200 with fewer entries than were asked for, which says that the log ends there, and a 503.

1. The author is captured after entry 1, and seals a later page whose first entry is 50. Some seats are silent.
2. The author is honest up to that same page, and entries 2 to 49 are acknowledged. Their holders are those silent seats, liars, and seats that have since lost their disks. Then the author is captured.

The reader gets the same pages and denials in both, and in the second a 200 would hide acknowledged entries. No rule for storing pages changes that, since a liar can show the later page to the reader itself.

Above about 70 seats the second run needs only liars and three silent seats, and in the first three liars can play those. In a smaller mesh most witnesses hold each entry, so if nearly all answer it needs several lost disks.
There a 200 would be right whenever promise 1 has held. But it would pass off a real loss as the end of a log, just when the operator must learn of it. So for a small mesh the 503 is a choice, and not forced.
