# P3: liars stopped the reads of an honest log by saying that they had archived it

**Found by** [an independent review](../review-logs.md).

**How it showed.** At 51 seats nine liars were most of a log's witnesses. They said that they had archived its first entry, and every other node's read was a 503, though the author was honest
and seven witnesses showed the page.

**Cause.** [C2](c2-archived-history-rewritten.md) counted such claims. Nine honest witnesses that have archived, against a thief and seven liars, send the reader just the same, so no count is right for both.

**Fix.** Whoever has archived an entry shows the first page that it still has. The reader fetches the pages between (`ChainWalks`), and gives the entry only if its page leads to each of those.
An honest author has sealed one chain, so no claim stops its log. A forgery leads to no true page, so one honest claim stops it. Pages that the witnesses prove need no walk.

Keeping the last header of each archived volume would bound the walk. But no node has those for what it archived before, and a replaced disk has none, so liars would pose as such nodes.

**Tests.** `ForgedPagesTest.liarsCannotStopTheReadsOfAnHonestLog...`, `norByNamingAPageThatIsFarOff`; `ChainWalksTest`.

**Cost.** One round trip for each 256 pages between. One liar can name the newest page, so above 80 seats it can make a node that is no witness fetch all of a log after the entry that is read.
A read that runs out of its 15 s is a 503, and the next goes on from there: the node remembers the way for four logs, in up to 6 MB each. No format changed.

**What is left.** If no holder has every page between, such a claim still makes the read a 503.
