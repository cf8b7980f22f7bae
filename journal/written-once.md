# A holder writes a page once

*Status: stands. Subject: disks.*

## The problem

Among 3,000 seats, holding logs, marks, receipts and the spool took 207 thousandths of a core (mcore), 81 syncs and 10 MB a second. A held page was written to the spool and to the journal, read back by repair, read back and written again to its volume, and read a third time for the index. Each decoding hashed its requests' keys. The list of kept pages was encoded whole 4.5 times a second. [A fix](bugs/marked-page-lost.md) then added a sync of the spool to every commit. The aim was 70 mcore.

## What changed

| step | what |
|---|---|
| Keys at the witnesses | Other holders keep the relayed page, and never seek its keys. A witness remembers which pages came with them. So repair reads nothing back |
| The list is appended | A round adds one hash for each page. A log gets a whole row only if its mark has jumped, or its oldest pages have moved across a gap. At five times its size the file is written anew |
| The index on arrival | Each entry leaves 30 bits in a draft, in any order of pages. The format is the old one: the count of buckets now divides 63, so an entry's bucket is known before the count |
| The spool is the vault's copy | A bit in the record says so. Once a minute such pages move to their volumes, and a note at the file's end spares a start the reading |
| Marks in an array | The ceiling reads every mark many times a second |

The core does not know that two of its writes are one. It spools a record, and puts the same bytes in the vault. The disk compares them with the record that still waits. If they differ, as a witness's do by their keys, both go to the same file and share a sync. So the simulator's disk did not change, and only `SpooledPagesTest` and real processes test this.

## Measured

    ./repmesh bench rig --nodes 1000 --traffic steady --warmup 140 --seconds 66

One run each, on four cores of a machine whose load was 40 to 90. Causes are from async-profiler over 61 s, and syncs from JFR. The node hears 1,530 pages a second in all three. That minute has the first segment of every log's index, which is 2.7 times its usual share, and makes the index's folders.

| mcore | `3bf8f730` | the first four steps | `18c4b883` | the step that it shows |
|---|--:|--:|--:|---|
| repair's review | 11.9 | 6.2 | 6.1 | keys at the witnesses |
| the list, and giving receipts | 12.5 | 7.6 | 9.7 | appending. In the last run every page gets a receipt |
| the index | 37.2 | 21.0 | 8.7 | on arrival; then in any order |
| commits, and moving to volumes | 30.0 | 22.9 | 18.8 | written once |
| the holder | 14.4 | 12.0 | 6.2 | the relayed page in place of a copy with keys |
| marks and checkpoints' tick | 14.9 | 16.3 | 10.5 | the array |
| spool, cache and side files | 11.4 | 11.4 | 9.3 | |
| **all** | **132** | **97** | **69** | |
| syncs a second, of the whole node | 45 | 37 | 32 | |
| MB/s written, by the whole node | 4.9 | 4.3 | 4.2 | The last run writes the evidence's files too, which are new |

The middle run was late, with a p99 of 5.2 s where the others had 1.6 and 1.5. Until the last run, holders were still sent their own copies. Other parts changed between the runs too, so only these rows are comparable.

| among 32, `--warmup 70` | `3bf8f730` | `18c4b883` | and one round for each gap |
|---|--:|--:|--:|
| syncs a second | 56 | 45 | 38 |
| of the spool, the journal and the list | 38 | 27 | 20 |
| mcore of the rows above | 43 | 35 | 29 |
| p99 to acknowledged, ms | 324 | 405 | 508 |

**There is no clean figure for 3,000 seats.** The rig and its node did not fit those cores: the node was behind in three runs of three, and skipped pages. In those runs the kernel counted 11.1 MB/s before and 5.6 after the first four steps, which skipped pages flatter. A node there now hears three times the pages of one among 1,000, so these rows probably take 150 to 180 mcore. The aim of 70 is missed.

## What failed

- **One round of receipts for each gap between pages,** where a mesh below 100 seats has two (`b72680a7`, and taken out again). It gained the last column above. But storing took longer, and `FloodTest` then met a 429.
- **One sync for a round.** The pages must be durable before their marks, and the marks must outlast a wipe. Those are two files, in that order.
- **The first index took only pages in order.** A late node has gaps in every segment, so it read all of them back, just when it could least afford to.
- **The first spooled pages were not kept in memory,** as the journal's last 4 MB had been. Beyond a gap each page is checked against the one before, and those reads took 11 mcore at a late node.
- **Shelving first came a minute after a start.** A check with a power cut every 10 s passed, and showed that such a node never shelves, and so deletes nothing.

## Not built

- **The journal as the spool,** with one file for everything. Certificates would stay for 12 minutes, each command that reads a value would scan gigabytes, and the journal's tree would hold 200,000 places.
- **Marks and receipts in one file.** It saves 0.4 syncs a second, and changes what the loss of either means.
- **Local reads from the spool of a seat that is no holder.** While f + 3 seats keep each page, that only lets a checker count copies that expire.
- **Passing the frame's own bytes on.** A page is encoded once for the cache and the spool, and once more by a holder, for about 1 mcore in all.

What is left is flat, and mostly misses of the cache: each page touches its log's entry in about ten tables. One object for each log, shared by the marks, the cache, the spool and the receipts, is the next thing to try. Repair could also skip the logs whose final head has not moved.
