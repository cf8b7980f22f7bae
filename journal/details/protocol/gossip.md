# Gossip, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/gossip.md), [as they stood](README.md) at `eb5c5eb4`.

A **page** is a batch of one reporter's entries, chained by hash to the page before. Two pages of one key that do not fit on one chain prove a **fork**. That proof spreads, and the key loses its weight.

A **heartbeat** is what a node signs with its [run key](keys.md): its log's head, the time, and its votes. One goes with each page, and one at least every 750 ms [`Timing`]. A mesh that is short of CPU [signs both less often](overload.md), and `page_gap_ms` sets up to 1.5 s [`PagePace`]. Each repeats all that still matters, so only the newest spreads.

Every node hears every page. The author sends it to one live witness in each cell, which relays it to the cell [`Routes`, `Relayer`].
Witnesses can lie, so each node also **sweeps** a few privately chosen partners: it asks what they have taken lately, and pulls what it lacks [`Sweeps`].
The verdicts of the last minutes are the node's **evidence** [`EvidenceStore`]. It keeps their pages on its disk [`SavedPages`], and the verdicts as sorted runs. A start loads the runs, and replays the other pages [`RunLoader`]. What it has missed it refills from the pages' holders [`Refill`].

## Corner cases

A heartbeat has a section for each rule that needs one. One also says [how its node is](../../../docs/monitoring.md#the-fleet), which no decision reads. All seats' heartbeats share 12 MB/s evenly, and a guest's holds no vote.

Claims and heartbeats travel as pages do. Every 250 ms a node sweeps six private partners, and those that drew it, each from a cursor. The question has salted sums of the items that are 0.25 to 1 s old, by tick and group of reporters, and a partner offers none whose sum is its own [`ItemSums`]. While seats are silent it asks its other links for them.
A node keeps every page that it has tallied in its **spool**, on its disk, until the horizon, and serves refills from there too. A start replays it, checking a tag of its own in place of each signature. Once a minute of pages has a sixteenth of its room, it takes only logs that have little in that minute. For room it drops only pages that are no longer awaited.
A refilled page that is final, of a log that the node does not hold, is proved by the hash in the page after it. It is tallied and spooled, and offered to nobody. Its signature is checked only if it is read back.
While the spool has pages at hand, or a node that is not fresh fetches or reviews the certified history, the refill asks only for the node's own log, and no sweep ends. Repair waits for the history too. After a replay each partner is told again where the newest 17 runs of every log end.
About every 30 s a **round** merges the new verdicts into the evidence's sorted runs, and writes them to a file with their pages' numbers and confirmations [`Sealer`, `RunWriter`]. Its last record waits for a sync of the spool. A start loads each file that is whole and bears its tag, unless that would fill the evidence, and states no watermark until it has tallied all of it. Of such pages in a row the replay hears only the first and the last, unless they are the node's own, not yet marked, or missing from its vault [`PassedPages`]. A page that the spool has lost is still a gap, and filing it again changes nothing. `SavedRunsTest`, `LoadedEvidenceTest`
A heartbeat says which of its author's pages are lost or expired, and no sweep waits for those. Missing pages hold up a sweep for good only while over N − W logs lack some.
Pages that a node missed while it was down, skipping ahead, or out of touch for 10 s, also hold it up while its own disk may have more, or over f live holders, or over a third of the holders. The holders are then asked in turn. Unless over f of them may have pages that the author has not lost, that ends after a minute with no full answer, or after as long as evidence is kept. A seat is then whole, but states no watermark without [the pages that it awaits](freshness.md#pages-that-do-not-come).
A node that cannot read its disk says neither that it has no more, nor that its own pages are lost.

A node asks in **rounds**, one a tick, and gossip's timeouts count rounds. While frames wait, the next round waits until W heartbeats show that the node has read up to the last, or for 8 ticks.
A pull stays open until a later sweep is answered. The first has 64 items, and each full answer allows four times as many.
An offered item is no newer than its offer. It is given up after six timeouts, not counting a wait for the relay before its turn. If it was a seat's page beyond every head that it knows, a node that is behind asks that partner again where every log ends.

A node is **behind** while frames wait, fewer than W heartbeats are on time, and the relay moves on; and then for as long again, 10 s at most. It then takes what the relay has not reached for unread: it calls no such seat silent, and pulls no such item unless that trails W heartbeats by 5 s.
It sweeps every 1 to 10 s, the later the more seldom, keeps one small question open for each thing that it lacks (the refill only once it is 1.5 s late), and ends a sweep once it has what most partners offered, and all that serve; the rest get 2 s. It asks for one certificate in 2 s, begins one search a second for marks and repair, polls for those at a tenth of the rate unless it is over 2 s late, checks eight kept logs a second, scores two steps a second, and says where every log ends to one partner in 0.5 to 5 s.
Unless frames mostly wait on some link of which an eighth is news, the delay is taken to be the cell's: the node sweeps each second, pulls what is 2 s old, and is no longer behind once the relay is 2.75 s late.
If it is behind and lacks older pages of over N − W logs, as after a start, it **skips ahead**: it sweeps nobody, and skips most relayed items that are over 2 s old. So it does if its own reading is over 10 s late, and it holds a certified claim that is newer than what it has read of W logs. It [hears the newest votes](overload.md) all the same. The refill brings their pages, and whatever older ones are offered. For 2 s more it pulls each item from one partner at a time.

Each page states the time and the allowance that it spends. So two pages of a key either fit on one line, and count in any order, or prove a fork.
