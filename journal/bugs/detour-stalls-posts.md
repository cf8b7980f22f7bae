# After a partial cut, a busy node gave 503 for up to 14 s

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**How it showed.** Two of eight seats were down, and two more kept a link to only one seat. Posts that were sent 11 to 14 s after the cut got 503.

**Cause.** A detour took the neighbour that lay so many places after the last good one as the page had had timeouts. Once the first page had found the bridge, each page behind it was repeated with one or two timeouts of its own, and so passed the bridge by. Every one of them searched again, one after another.

**Fix.** `Router.ask` also asks through the last neighbour that served. In the simulator the last 503 was then of a post sent 1.5 to 4.8 s after the cut, where it had been 8.8 to 12 s.

**What it costs.** A repeated question to a seat out of reach goes twice. The first search still tries one neighbour for each timeout, so it takes longer where one of many is the bridge.

**Test.** `PartialCutTest`.
