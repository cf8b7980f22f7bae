# L5: entries that nobody stores made a liar's log unreadable

**How it showed.** A captured seat seals a page far beyond its last entry. A read that runs into the gap is a 503, so `repmesh log --all`, the runbook's first step, printed nothing of the last 10,000 entries.
Nodes could also hold different old pages of a liar, and each gave its own.

**Fix.** The 503 names the first entry that cannot be given, and `repmesh log` then reads up to it, prints those, and exits 1. A read compares the holders' pages, and so proves a fork [instead of giving either](bug-c3-read-believed-the-author.md).

**Tests.** `LogCommandTest`; `OldPagesTest.entriesThatNobodyStoresHideNoneBeforeThem`; `TwoFacedLogTest`.

**Cost.** A second request.

**What is left.** The read that runs into the gap stays a 503, and no fix exists. To the reader, entries that were never stored look exactly like acknowledged ones
whose holders are out of reach or have lost them: a sealed later page, and nobody who gives those before it. A 200 would say of both that the log ends there.
