# A review of the logs

*Status: a check. Subject: logs.*

Every user's data is about to be upgraded into this core. A model that wrote none of it read all of `replication`, `log` and `legacy`, the node's `store`, and the files beside the key.
It tried to lose or alter an acknowledged entry, repeat a number, log a retry twice, end a read early, or stop a key's writes.
Each fault below was guessed from the code and then played, with one seed: on simulated time, or for the store on real files. Nothing ran on real processes.

## Fixed

Each test failed first.

| what a client saw | how | cure | test |
|---|---|---|---|
| An honest log held an entry that nobody posted, with no key stolen | At 50 seats, 9 liars are most of a log's witnesses. After the upgrade they gave one of their own old pages as its first mark. Its signature was good, and nothing compared the reporter | A search takes only pages of its log | `OldFormatPagesTest` |
| A forgery below the final head, in a mesh that was never upgraded | A thief gave two new seats a page 1 in the old format. The true one was archived, so repair left it, and witnesses vouched for any old page on their disks | They vouch only for what they held at the upgrade, or have proved | `OldFormatPagesTest` |
| An old log read as empty | At 60 seats, those that never held it were enough to say where it ends. Its author and witnesses had not started yet | Without its author, an old log ends only if its witnesses say so too | `OldFormatPagesTest` |
| A read ended early at an author that had been put back | It noted its tail as the read began, and took that for the end once it had found its later pages | It notes the tail only once that is settled | `StartTest` |
| A read ended early after a cut | A seat that had been cut off reported its pledged mark, but only the receipts beyond its newer one | Both go by the pledged mark | `ReceiptsBeyondAGapTest` |
| A node never wrote again | In a cut of over an hour it missed a growth from 7 seats to 8, and signed a page at the old allowance. Holders refuse that for good, and a page is never withdrawn | After 10 minutes cut off it signs none | `WritingAgainTest` |
| Unreadable pages passed for archived | "Archived" meant "not missing, and not shown". By reading, an author that rebuilds its keys, as at the upgrade, skips such pages and would log their retries again | The real disk goes by its record of archives | `ArchiveTest` |
| A power cut emptied an archive whose volume was deleted | A killed run had written the copy, and the next found it there and synced nothing | Every run syncs | `ArchiveTest` |

**A wrong guess.** The short read after a cut was first tried with no liar, at 5 seats, and passed. An end also needs most seats to have marked it, and the seat with the old pledge has not. One liar supplies that.

## A receipt beyond a gap

It counts as a mark, but only its number was kept beside the key. The page on the disk was all that stopped the mark from stepping onto a rival.
At 7 seats, let four acknowledge a page, one of them beyond a gap, and wipe that one. A thief and the three that missed the page then made a rival final, and repair overwrote the true page. With a restart for the wipe they did not (`ReceiptsBeyondAGapTest`).

| option | judged by reading, but for the last |
|---|---|
| Count it only as a copy | A seat that returns is of no use to a bare majority until its mark has caught up |
| Step onto no number whose receipt has no page on the disk | No new bytes, but a wiped seat then refuses the true page too. Where every seat is needed, the log stops for good |
| Keep only the last hash | A thief forks below it |
| **Keep half of each page's hash beside the key** | Chosen. Files that have none read as before |

That needs a bound, which is 15 s of pages at the fastest pace: 500 at 7 seats, and 24 at 3,000, or 2 for a guest. By calculation, 599 liars can then add 330 kB to the file, and all their guests 220 kB.
The price is that a seat whose mark lags for longer stores no more of that log until it has caught up. A restart of a large mesh may meet that. It was not measured.
Among 16 simulated seats it holds up no write, even if gossip fills no gap, since marks catch up by their own polls (`LaggingMarksTest`).

## Open

- **old-allowance.** A node that was suspended counts no time as cut off, so it can still sign that page. By reading, so can one that restarts on an island with the old roster. [Fixed since.](bugs/old-allowance.md)
  The whole cure is for holders and gossip to admit the pages of a tail at any earlier roster's allowance, which needs a bound for liars.
- **archived-start.** A lost index of keys is read back from the page of its oldest key, and a lost tail from page 1. Both wait for good for archived pages: the first if the node was also wiped, the second always.
  The first should skip what repair has found archived. The second could start from the last page on the disk, but the next link needs hashes that may be in the archive.

## Suspected, from reading only

- A thief with most of a log's witnesses can give a seat that has no mark yet a forged old page with a high number. A final head below it does not take that mark back.
- If an upgraded node dies after its first tail is saved and before its marks are, and is no founder, it takes its marks for lost. If half the seats do so, nobody can teach them, and `recover` helps only where the tail is lost too. The list of old kept pages can be lost in the same second.
- A damaged `marks` or `kept-pages` beside a sound tail reads as empty, and a founder does not say that it has forgotten anything. Nor does a recovered node after its next start.
- Going back from the upgrade leaves signed pages that the restored logs then contradict. After a second upgrade, whoever kept one can prove its author forked.
- A machine that is put back to before the upgrade follows its new pages before it has found its key window. It then reads all of its log for keys, and a lost old page stops it.
- If an archive's sync fails and the file cannot be cut back either, the next run's sync can succeed without the pages. [Fixed since](bugs/archive-sync-fails.md).

## Read, with nothing found

- The order of syncs in the journal, in emptying it into volumes, and in the files beside the key.
- The index of keys across a crash between its file and the tail, and with either one older.
- Proofs along skip links, spans that end in empty old pages, and the Merkle tree of an old page.
- Fork proofs that mix the two formats: none frames an honest key.
- The old list of kept pages names only sealed ones, so a draft at the last stop holds up no start.
