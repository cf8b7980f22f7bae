# Trying to lose an entry after the relay, the spool and the long tail

*Status: a check. Subject: logs.*

Receipts had begun to return through relays, holders to keep a page where it was spooled, and authors to sign a long tail in a cut.
A model that wrote none of that code tried for half an hour, on real processes at `6514bbb5`, to make the mesh lose, alter or double an acknowledged entry. **It found no such fault, and no wrong read.**
All runs shared four cores that were mostly full, so the times say little. Each scene ran once, and `relays` held again at `fa20ff96`.

## New scenes

`lab/cases/logs/faults-under-load.py SCENE` plays them. Clients post, retry under the same key, and read at random nodes. `ledger.py` checks every answer against every other, and at the end reads each log at each honest node.
A power cut drops what ext4 has not synced. After those of `shelving`, `failing-disks` and `relays` the disks are searched before any node starts, so repair cannot hide a missing copy. The checker found a planted double and a planted missing copy.

| scene | seats | faults | requests | fewest disks after a power cut |
|---|--:|---|--:|--:|
| `shelving` | 7 | Six power cuts of all, aimed at the moment when a volume grows. Two follow a kill of all | 4,282 | 7 |
| `long-tail` | 7 | Two cuts of 70 s, 3 against 4. In each, authors are wiped, get an old data folder, lose power, and have a torn tail that needs `recover`. All lose power 3 s after the second heal | 993 | |
| `damage` | 7 | Four times, three nodes have torn, zeroed or flipped spools, and one a damaged `kept-pages`, `request-keys` or `marks`. Three times it is wiped too | 2,888 | |
| `failing-disks` | 7 | Full disks, failed reads, and failed, slow or hung syncs, at up to five nodes at once. Three power cuts | 2,503 | 6 |
| `relays` | 24 | Four liars drop what they should relay, and store nothing. 4 Mbit/s for the whole mesh, two wiped authors, an even cut, a power cut | 765 | 18 |
| `relays`, patched | 12 | The same at `00808d58`, with two liars | 1,463 | 10 |
| `new-key` | 7 | Two authors die with nine unstored pages, and get new keys | 18 | |

Among 24 seats an author still reaches most seats by a link. So the patched build has `FEWEST_WITNESSES` at 3, which makes three cells of four.

In 339 samples just after a 200, three nodes showed the entry with `local=true`. In two more, too few answered to tell.

## What the long tail costs

Only the tail's oldest four pages leave the author with their request keys. The rest are gossiped without, until their turn comes. Both effects are clear refusals.

- **An author whose `last-seal` is a snapshot from inside a cut writes no more.** It follows only pages with their keys, and no seat has those. Its status says that it needs a new key, as the runbook does for any snapshot.
- **If an author loses both folders before its tail is stored, retries of the later pages get 503** at its new key. In `new-key`, four of nine got their old numbers and five were refused, though all nine can be read in the old log. With its folders kept, all nine got their numbers. By [the API's rule](../docs/api.md#posting) such a retry is logged anew after an hour. That was not run.

## Existing checks

| check | result |
|---|---|
| `check.py power-cuts` | Held: 18,840 entries read back |
| `check.py disks` and `partial-cuts`, on the patched build with power cuts and two lying relays | Every rule on logs held. `available` broke: 1 of 4,949 posts and 3 of 4,461 got a 503, on full cores. The three came as a partial cut began |
| `logs/`: `old-receipt-acknowledges`, `read-error-deletes-journal`, `emptied-while-running`, `rotten-kept-pages-ends-read`, `repair-drops-idempotency-keys`, `split-log`, `slow-reads-freeze-node`, `search-complete-in-a-cut` | Held |
| `record/`: `no-writes-in-partial-cut`, `polls-take-no-detour`, `wipe-restates-acknowledged`, `wipe-forgets-unanswered`, `new-key-revives-retry`, `retries-across-new-keys` | Held |
| `logs/journal-rot-unseen` | Its set-up failed, since the page is now in the spool. It rots that record too now, and holds |
| `record/detour-too-late` | **Failed twice on full cores,** with 57 and 31 of 400 posts refused. I guessed that load was not the cause, but with 30% idle it refused none. The median post then took 3.1 s of the 4.5 s allowed |
| `logs/unreadable-disks-end-refill` | **Not reached:** the four nodes never all had an uncertified block. It races a kill against the certificate, which may now be too quick. The same at `fa20ff96` |
| `logs/stall-in-repair-ends-writes` | Stopped after 330 s, in its first try. No result |

## Not run

The other cases of `logs/` and `record/`, among them all on archives, growth, retirement and guests, and `even-cut`. A tail at its bound of 16 MiB. Relays that replay or alter frames. The loss of an author with all its witnesses.
A mesh in which most seats hold no copy of a log: in these, nearly every disk had every page, so a missing copy had to be missing from many to show.
