# What the fixes cost

*Status: deleted design. Subject: speed.*

Each [bug's page](bugs/README.md) has its own cost. This is the sum so far.

## Time and resources

`./repmesh bench rig --nodes 3000 --warmup 60 --seconds 100`, three runs each in turn, on 32 cores that ran nothing else. Every run kept every promise.
`30a01825` lacks the last fixes (H1 to H5, W1 to W5, V6, V7, L9, L11, L16, L17).

| commit | p99, ms | cores | MiB | Mbit/s in |
|---|---|---|---|---|
| `237feff` | 663; 656; 711 | 0.78; 0.82; 0.89 | 391; 388; 397 | 13.6; 13.5; 13.5 |
| `30a01825` | **962; 890; 1,208** | 0.87; 0.75; 0.93 | 399; 403; 405 | 14.2; 14.6; 14.2 |

The host was busy during the third pair. The cause of the 300 ms was not traced, and the rig's own view was also later, by 30 to 65 ms at p99. The runs are too short to show
steady memory. `bench burst --nodes 100` was not run on these two.

The same command and kind of machine, for the later fixes up to `a9adc814`. Every run kept every promise.

| commit | p99, ms | cores | MiB | Mbit/s in | disk written, MB/s | vault, GiB a day |
|---|---|---|---|---|---|---|
| `7c3ba752` | 966; 943; 938 | 0.84; 0.79; 0.82 | 405; 397; 396 | 14.2; 14.2; 14.7 | 0.70; 0.70; 0.70 | 12.6; 12.7; 12.7 |
| `a9adc814` | **976; 1,107; 995** | 0.86; 0.94; 0.85 | 406; 412; 400 | 14.3; 14.3; 14.9 | 0.71; 0.72; 0.58 | 12.6; 12.5; 12.6 |

By the medians they cost some 50 ms and 0.04 core, which leaves p99 at the target of 1 s. The cause was not traced.
[L6's page](bugs/l6-keepers-that-are-captured.md#at-3000-seats-and-on-100-real-nodes) has the cost of a fix that was left out, and two runs of 100 real nodes on `7c3ba752`.

The same again, for the fixes from `b72dba15` to `1e177e0a`. Every run kept every promise. The overall p99 was not kept, and cores and MiB are from samples, so these figures compare only with each other.

| commit | p99 of slow blocks, ms | cores, mean | MiB, highest |
|---|---|---|---|
| `b72dba15` | 1,083; 1,076; 1,159 | 0.86; 0.84; 0.85 | 409; 394; 411 |
| `1e177e0a` | 1,034; 1,077; 1,048 | 0.86; 0.87; 0.87 | 409; 423; 420 |

The fixes between `a9adc814` and `b72dba15` were not measured by themselves.

**All the fixes together,** by the same command, three runs each in turn. Every run kept every promise. **The target of 1 s is now missed,** as those for CPU and traffic were already.

| commit | p99, ms | cores | MiB | Mbit/s in |
|---|---|---|---|---|
| `237feff` | 669; 667; 651 | 0.88; 0.84; 0.83 | 396; 392; 390 | 13.5; 13.5; 13.5 |
| `dbd34fc7` | **1,074; 1,149; 1,019** | 0.92; 0.96; 0.90 | 439; 434; 424 | 14.8; 14.3; 14.6 |

### A hundred real nodes

`./repmesh bench burst --nodes 100 --seed 11 --seconds 40 --warmup 70`, on 32 cores that it fills and that ran nothing else. Three runs each, and each pair of rows in turn. Cores and MiB are the mean node's.

| commit | p99 to block, ms | p99 to acknowledge, ms | cores | MiB | promises |
|---|---|---|---|---|---|
| `237feff` | 2,076; 1,906; 2,272 | 1,675; 1,268; 1,426 | 0.26 to 0.28 | 239 | kept |
| `9704369d` | **10,523; 20,075; 11,405** | 11,524; 16,585; 11,080 | 0.28 to 0.30 | 263 | **broken**: 34, 697 and 131 late blocks ([B2](bugs/b2-watched-reads-made-blocks-late.md)) |
| `237feff` | 2,166; 1,494; 1,724 | 1,501; 865; 1,056 | 0.27 to 0.30 | 240 | kept |
| `7123ae6f`, with B2's fix | **5,957; 6,673; 4,626** | 4,445; 4,512; 3,044 | 0.30 to 0.31 | 267 | kept |

So on full cores the fixes have tripled the time to block. The later fixes of `core` were not measured in this way.

## Availability

| since | a user now meets |
|---|---|
| J4, J5, D9 | Clears under 41% that took over 5 s to gather [wait for absent seats](bugs/j4-a-top-up-after-a-short-cut.md), and nodes say `stale`: up to 300 seats with over 30% away, and above 32 also after a break of all. A seat is back only once it has answered for 3 s |
| TL2 | A lift that has waited for absent seats for over ten minutes [keeps nodes `stale`](bugs/tl2-a-forgotten-lift.md), and takes a recount when they return |
| D9-back | `repmesh/17`. For that wait, a seat that was wiped since the clears counts as away, and one that is back is asked for its heads |
| D9 | With 40 to 50% of the seats away, the rest say `stale` and take no confirmations. They still block |
| K3 | A mesh of 3 acknowledges nothing, and makes no new pooled block, while one node is away |
| K1 | A key that has lost the record beside it writes nothing until it is replaced, or an operator vouches for its disk |
| I1 | A new guest can need one more answer while a seat is silent, if any seat has ever lost its disk |
| I1-two, I3 | Up to 7 seats each draft takes a second sync at each holder, beside its key; above, only a log's first. `repmesh/17` |
| OA1 | A seat's new key counts as a lost disk for the nodes that were down when it first ran |
| LA2 | One more record, `new-key-at`. That wait no longer ends because most who answer have new keys |
| N2-held | A verdict whose page reached the mesh a life late counts from its retry, and counts twice if only the receipts were lost |
| O1-doubt | A node asks its sample again after a guest's first page. `repmesh/17` |
| U1-many | Liars who were most of a log's witnesses can keep `short_of_copies` off for its pages of that time. `repmesh/17` |
| I2 | A seat that starts without the record of its last seal counts as a lost disk, even if its data is current |
| I3 | From 6 seats up, K1-snapshot's fix no longer covers a wiped holder together with one that lies or is put back. Up to 7, nor one whose `last-seal/` is from a backup as old as the snapshot (LA4) |
| K1-snapshot | After a start a node can wait for a silent seat or an operator, if other seats lost their disks while it was down |
| T1, T2, T5 | Above 300 seats, healthy nodes are `stale` for seconds while a lift or a dead seat's verdicts wait |
| C2, C3, C4 | More reads answer 503: of a log's end at a node that is not fresh, of what most witnesses have archived, of a contested log |
| S3, D14 | A mesh that has run ahead stays ahead. A clock that is set ahead makes its node `stale` for a round trip |
| O1 | A guest needs a new key for its seat. A read by the id of a key with two numbers asks every seat, and can be a 503 |
| O1-forgotten, M4 | In a mesh with guests, each start asks the sample for 8 bytes for each. A doubt about the id of a stolen key can last for good |
| [reads](bugs/reads-ask-every-seat.md) | Above 129 seats a node's reads share 2,000 questions a second, and beyond that get 503 |
| R4 | A lift on clears from before all nodes in reach came back waits until 11 of 16 seats are back, or [80% and more](bugs/j3-absent-liars-hold-up-a-recount.md) above 32 seats. All say `stale` meanwhile, for up to a life and a hold |
| V18 | That does not hold of a lift that was owed before the absent logs end. If liars hide a new block after it, nodes are `fresh` without that until an honest holder is back |
| V18b | A node keeps all the clears that its recount could not be sure of, and counts again after a restart |
| CA4, CA5 | A flag in `Changes`. A holder whose row only returning seats deny keeps it, and all are `stale`, until more seats are back |
| CA3 | The next row's cost, for each cleared prefix too |
| W6, what a tally saw | Up to 80 bytes of memory and about 20 on the disk for each block, and one more sort in its reviews |
| G3-own, TW1 | `repmesh/16`. A byte or two in each page |
| D3-two | After an outage of all, nodes that do not know of a fall wait while up to *f* answers show it and the others are no majority |
| D3, the weights | With a bare majority in reach, slanderers keep a node that was away from blocking until one more seat is back. Those who have answered are [asked again](bugs/j2-slanderers-who-answer-first.md) every 8 s |
| Y1, T6, Y2 | After 25 s in which no wide majority was current, nodes say `stale` until they have recounted. At 3,000 seats that is [many minutes](bugs/r6-what-a-recount-costs.md), by arithmetic |
| T1 | Above 300 seats, a lift that hangs on silent seats waits until each node has read their last pages. After a loss of 40% of 3,000 seats that can be minutes, by arithmetic |
| T5 | From 301 to 3,000 seats, a mesh on slow links can carry 24,000 early excerpts at once, as one of 3,000 could |
| T1, H6 | Above 300 seats, [liars and absent seats can hold up a lift](bugs/h10-liars-hold-up-a-lift.md), and every node is `stale` meanwhile |
| V8, V13 | Seats that count before they have caught up can be `stale` for up to 70 minutes |
| O2 | A node is `stale` while it lacks recent verdicts of its own |
| C1, K2 | A local read of pages that a node has only on another's word, or of the last seconds, takes a poll, and is a 503 in a cut, or after a start until most seats are back |
| G1, G4 | A disk that begins to witness a log asks its witnesses first, so its local reads take a poll for some seconds more |
| C3, P4 | Above 129 seats a read asks every seat. A read can be a 503 with over 30% of the seats silent |
| D6 | About 1.2 kB for each prefix whose voters are remembered, at 3,000 seats |
| D10 | Under 1,024 seats a node holds up to four times as many notices |
| V2 | Up to two bytes in a page whose author has yet to tell for a silent log |
| B1 | A node that is short of CPU notices faults 1 to 3 s later |
| O5 | Loading or rebuilding the nftables sets takes about twice as long |
| O6, O12, F3 | A second ledger for BIRD; a reserve as large as the list; a thread for each such file |
| O7, O11 | `why` searches retired keys' logs for any block. The sensor lists the folders below its log's |
| Q1, Q2, Q4, Q5 | A bouncer's first pull is repeated for 25 s. Every enforcer writes a second ledger. A last line with no line break waits for the next run. The sensor keeps one more file |
| Z1, Z5 | A start with an allowlist reads the device. nftables is refilled whenever the kernel has dropped events |
| Q1-lost; Q2, Q6, Q10 with both ledgers gone | Bouncers get each ban and lift six more times. A new list, and the list's route after an outage of over a lease, wait until the node has caught up. So may the session with BIRD |
| OA2, OA5 | A list is loaded and renewed in one step, for which new blocks wait. A backup can cause a needless note from the sensor |
| EA1 to EA4 | One more write of the ledger after a long outage. The sensor compares rotated files, and drops the first record after one that is lost, skipped or damaged. A quiet log with a similar name can pass for a skipped one |
| TF2 | The sensor loses the record that a rotation by copying cuts |
| Z2, Z3, Z4 | A sensor that has lost its saved times can renew once early. Its state holds parts of two lines. A half line that is never finished costs the next file's first record. Rotated files in several folders are compared by their first 8 KiB |
| DA1 | A rescoring reads up to [11 more minutes of pages](bugs/da1-the-edge-of-a-rescoring.md) |
| N3-long, N1-wiped, D3-many (each in part) | Up to 300 seats, after an outage of all, the tally waits while [old pages are read twice](bugs/n3-a-fall-lost-in-a-crash.md), in up to 100 MiB. Meanwhile only blocks of about 41% are made. One slanderer can cause that at any start in which few tally |
| N1, N3, N4, TW2 | Longer snapshots of credibility, and a save at each large fall. After a restart of most nodes the tally waits for old confirmations. A quorum that is first counted after its expiry [may be missed](bugs/n1-expired-verdicts-gained-weight.md) |
| N6, N8 | A change of seats or a fall of weights tallies all pending renewals in one step. An opposed decision can widen a node's lane for 10 minutes |
| N6-unseen | Up to 20 renewals of blocks with clears are counted and published each second. |
| E1 | After all were down, a narrow majority starts 10 s later. If over 40% of the clocks are slow, the mesh [starts behind](bugs/e1-few-clocks-at-a-start.md) |
| LA1 | A node that gives up a tentative time reads the last life of its own log again |
| E1-near | From 11 seats, a narrow majority can start 8 s later after an outage of one to ten minutes |
| E1-half | After an outage of up to ten minutes, 4 of 7 or 5 of 9 take verdicts up to 8 s later |
| M3-split | Liars and a few honest nodes that stay ahead for 5 s can [take the mesh forward](bugs/m3-liars-whose-clocks-wander.md) |
| G3-few, CA2 | `repmesh/17`. One more paper for each key whose last seal was ahead. A node that lacks a roster which retires very many such keys can miss pages |
| N7-growth | After a late roster, a row that is then withdrawn can be `fresh` for 2 s longer |
| M3 | A mesh that starts behind takes the median of the slow clocks, not the latest. If liars keep moving that, it takes the earlier of two |
| S7 | On full cores, reads that miss the page cache are slow, and [on some file systems](bugs/s7-hung-disk.md) all reads |
| E9 | Above about 70 seats, posts get 503 while the list of keepers cannot be written |
| C7 | A seal takes three syncs in place of one while over some 35 request keys are newer than their file |
| PA2 | A node that kept up with a bare majority turns `fresh` up to about 6 s later when the rest are back |
| S37 | For 10 s after a fork or a fall of over a point, one more reading of each prefix near the floor that gets a verdict |
| E2 | After a loss of the majority, the first page waits up to 3 s |
| L16 | A node that learns late of a roster is `stale` until what it has decided since is borne out or withdrawn, some 4 s |

## Formats

The protocol is `repmesh/17`, which talks to no earlier one, so all nodes upgrade together. The disk is [version 8](bugs/u2-going-back-within-a-version.md): a node takes 6 or 7 over as it starts, and there is no way back.
A keyed request that got 503 and [waited 20 s in a draft](bugs/n2-a-draft-that-waited.md) appears only if it is retried. New seats take pages as [archived on fewer seats' word](bugs/u1-new-seats-after-archiving.md).
After the mesh has [gone back in time](bugs/g3-a-lift-from-a-time-that-has-come.md), each further set-back holds up the lane until its paper has spread.
An earlier version cannot read a log whose stamps were [set back](bugs/s3b-stamps-in-the-future.md).
Nor can it read a last seal that has [request keys](bugs/c7-keyed-requests-stuck.md) after it.
A folder beside the key must be writable, and also holds the list of kept pages, a digest of request keys, a list of guests and a copy of each enforcer's ledger. The group `repmesh` can no longer read the config.
