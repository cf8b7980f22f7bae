# C6: an entry lost while disks were replaced one at a time

**How it showed.** At 84 seats liars were all 16 witnesses of a log, so its honest copies were the author's and three keepers'. Those disks were replaced
in turn, with every node `repaired` and no warning before each. Then the liars dropped the page.

**Cause.** A node repaired only what the roster gave it. Who keeps what is private, and a wiped keeper had forgotten it.

**Fix.** A node notes beside its key the span of pages that it has taken of each log as a keeper or a stand-in (`KeptPages`), and repairs that span like a log that
it witnesses. After a start it is not `repaired` until it has those pages, or has asked every seat and warns. It needs no word from the author, who may be dead.
A node that has no list makes one from its vault.

Keeping each such log whole was simpler. But every roster draws new keepers, so in time every node would hold everything.

**Tests.** `KeptCopiesTest`.

**Cost.** A keeper also fetches the pages without entries within its span, and up to 256 pages beyond its last. One small synced write for each 128 pages of a kept log.
Above 80 seats a wiped node has up to 18 more logs to fetch for each roster. A liar can make any node keep a span of its log, at repair's bounded rate, and so delay `repaired`
after that node's next start, as it could at its witnesses. The wire is unchanged.

**Left.** A keeper that is retired, or loses what is beside its key too, is not replaced. If that happens in turn to all the honest keepers of a page whose witnesses
all lie, only the author has it, and nothing warns. `KeptCopiesTest` has that as a known bug. Handing the whole log to the new keepers at each retirement would close it,
but nothing ever releases a copy, so each retirement would add 18 whole logs to every disk. Not tried yet: the author notes which span it gave to which keeper,
and hands just that span to another seat when the keeper is retired.
