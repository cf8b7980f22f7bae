# What proves three copies

*Status: replaced by [public-holders](public-holders.md). Subject: logs.*

An acknowledgement took *f* + 3 receipts, or a majority of the witnesses and 400 ms of waiting for everyone else. From 36 seats, liars
can be that majority. With the author cut off from the honest seats, requests were acknowledged on one disk (simulated, 40 and 100 seats).
One seed in 10,000 found it too. The documents listed it as an assumption that nothing enforced.

| option | against |
|---|---|
| Always *f* + 3 receipts | 602 copies of each page at 3,000 seats |
| All 15 private keepers, replacing the silent ones | Whoever chooses who can answer has all 15 in the end |
| On any silence, most of a sample of 128 | With one site of 40 down, a third of all authors would do that for every page |
| **One private order; ask a longer prefix of it, and need more of it** | The first page of an outage waits for a second round |

Two honest seats besides the author are proved by *f* + 2 receipts, or by two more from the sample than it can hold liars. That bound fails
with odds of 2.5 in a hundred billion for each size of the sample. At 3,000 seats there are 15 sizes, which add up to 2 in ten billion, and one draw for each start and each roster.
At first it was 2.5 in a billion, with 15 keepers. I had not multiplied by the fleet, whose odds passed 1 in 1,000 a year at 15 draws a node.
With 17 keepers the keepers alone would pass it at 370 draws. With 18, they and the sample for decisions together stay under it at 450 (arithmetic).
It does not matter who answers, since the silent stay in the count. It does assume that seats were captured before the draw: a keeper knows that it is one.

After each page the sample is cut back to the smallest that would have done. At 3,000 seats, for 200 authors (`KeepersTest`, no network):

| seats down | keepers for each page, mean | rounds for the first page, mean |
|---|---|---|
| none | 18 | 1 |
| 3% | 20.3 | 1.4 |
| 8% | 24.3 | 1.8 |
| 20% | 33 | 2.0 |
| 40% | 67 | 2.1 |

Later pages take one round. The first page goes to more: eight seats for each missing receipt. The sample is not widened until a majority of the cells
has answered, so an overloaded mesh is not sent more. In the simulator at 100 seats (two seeds each, with the first odds), 99% were acknowledged within 1.2 s with a fifth dead or silent,
and within 1.0 s with 40% cut away.

## Three more from the same 10,000 seeds

- **A draft overwrote the only record of the page before it** (3 seats). The page was in the vault but not synced, and a power loss kept the later write
  and dropped the earlier, on two disks. The third was wiped, and the author waited for ever. A holder now syncs in between, if no receipt has already done so. That is one more
  sync for a page that follows another within about 25 ms.
- **Liars were all of a wiped author's witnesses** (98 seats), and kept its heartbeats from it, so it never finished reading back its request keys. Pages
  with no entries have no keepers. The numbers of the entries show which those are, so they are now passed over once the witnesses have failed. I thought that was all, and the
  directed test then stuck on the last page, which the next draft needs. An empty one is rebuilt from its news.
- **A new seat gave a log other witnesses** (26 seats) while its last pages were on an island of the old ones. The wiped author heard from the new ones, and forked.
  It now also waits for its witnesses in the rosters that were in force since shortly before the last page that it finds. Asking of every earlier roster would make a wiped
  founder depend on all of them. The roster does not say when a key was retired, so [that case stays open](details/node.md#a-lost-disk).
