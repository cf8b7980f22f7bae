# shared-archive: a shared archive folder took every copy of a page

**Found by** a model that wrote none of the code, listing the promises.

**How it showed.** The manual let nodes share `archive_dir`. Once each holder had archived a volume, that one disk had all its copies, and every node said `repaired`.

**Cause.** An archive counts as its node's copy, and nothing checked that it was on a disk of its own.

**Fix.** Before each run a node puts a file with its seat's number in the folder, and then looks for another seat's on the same file system. If it finds one, it moves nothing.
It looks beyond the folder, since the obvious answer to a refusal is a folder for each node on the same disk. A move within the disk of the data folder is not checked, as it leaves each page on as many disks as before.

| not chosen | why |
|---|---|
| Refuse a folder that has another store | A new data folder has a new mark, so a node would refuse its own archive |
| Let the first few holders archive, and the others keep their pages | Liars choose their seats, so all f + 3 copies are needed |
| Tell the peers which disk has the archive | The disk would have to be named by a file on it, which is this fix with a message added |

**Test.** `ArchiveOwnerTest`, `ArchiveTest.anotherSeatsDiskTakesNothing`, and `lab/cases/logs/shared-archive.py` on real processes.

**Cost.** Nodes can no longer share one mount, even of storage that keeps copies by itself. Those that did need the changelog's step. Separate exports of one disk cannot be told from separate disks.
