# C4: a read ended short with a 200

**Found by** the outside checks of `237feff`.

**How it showed.** A node that was cut off, wiped, or had forgotten a silent log's news said that the log was empty. `repmesh log` printed nothing and exited 0.

**Cause.** The read took the last page of news for the log's end, and a timeout for an empty answer. A holder with a gap answered as if the log ended there.

**Fix.** A holder that lacks an entry sends the next page that it has. A short answer is a 200 only if the node is fresh, most witnesses or enough seats have answered,
and neither they, its own disk nor the news show a later entry. Otherwise it is a 503, and `repmesh log` exits 1.

**Tests.** `ShortReadTest`; `OutOfReachIT` for the command.

**Cost.** A node that [lacks the news](v14-reads-at-a-stale-node.md) cannot read another's log to its end, except with `local=true`.

**What is left.** Nothing known.
