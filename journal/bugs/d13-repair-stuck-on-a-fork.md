# D13: repair stuck for good on a forked log

**Found by** the outside checks of `237feff`.

**How it showed.** Seed 2823 at `237feff`: six nodes never said `repaired`, and warned of nothing.

**Cause.** The check of a forked log's branches waits for an inventory that enough seats have answered. With some witnesses dead, the rest are too few. And a log
without a gap asked only its witnesses.

**Fix.** While that check waits for such an inventory, the log asks every seat. That also covers a fork which is proved after the log's end was known.

**Test.** `StuckRepairTest`. With this change alone, seed 2823 passes at `237feff`.

**Cost.** One inventory of all seats for each such log, at most once in an audit's time (10 s to 10 minutes), until enough answer.
