# Retention: deleting old entries without anyone's word

*Status: partly replaced by [counted-time](counted-time.md). Subject: disks.*

**The problem.** A trial as a new user ended on this: a carrier must be able to delete old addresses, and nothing could ever be deleted. Archiving only moves pages, at each operator's whim, and a read of them is a 503 that looks like a loss.

[The rules](../docs/protocol/logs.md#expiry) are three. This page says why they are those.

## What was weighed

None of the losers was built, so they have arithmetic and no measurements.

| question | chosen | not chosen, and why |
|---|---|---|
| How does a node know that missing pages have expired? | A proved header whose previous stamp is old. Links only lead down, so the way to a kept page never needs a deleted one, and any one holder's answer shows the boundary | The word of over f seats, as for archives. It asks all 3,000 seats for each log and each read, and stalls when liars among the holders stay silent |
| What is deleted? | Single pages. Whole volumes are unlinked, and in the last one zeros replace the records | Whole volumes only. A sensor that signs a page an hour fills one in 170 days, and a retired key's never |
| How is part of a volume deleted? | In place. Readers already pass over what is no record, and no kept page moves | Writing the rest anew and renaming. That races with the renames between `.part` and `.full`, and with offsets in memory |
| Who finds the boundary? | The disk's thread, by reading each page's stamp once | A search by time from the final head. It opens some 50 volumes of each log on the core's thread, for 680 logs |
| Which time? | The newest certified turn | A file's date, as archiving has it. That is the machine's clock, and a repaired page looks new |
| What do held blocks need? | The floor of the certified history, which W seats endorse and which already outlasts the longest hold | A walk over all blocks, as archiving has it: 2 million on the core's thread |
| What if the retention is lengthened? | Each node remembers the latest time that it has let expire, and a new one learns it from over f seats. It only explains, and never deletes | That time in the roster. A draft waits for its signatures, and the mesh deletes meanwhile |
| How is it written? | `log_retention_days=90` | A duration. `6m` for six months would delete nearly everything |

A step of the time costs each log a sync and half a volume of zeros. At steps of 6 hours and a volume in 27 minutes, that is 4% more writes to the vault.

## What it costs elsewhere

- One old late outcome holds back the expiry of every log, since late debts are counted anew from the pages after each start. Where quorums confirm verdicts, a retention under 31 days may therefore not be met.
- An outcome for a time that has expired is refused. Liars could have kept the pages with a seat's errors, and not those with its right verdicts.
- Archiving keeps the last hour in which a log was written, for its request keys. Retention does not, or an idle log would keep 360 pages for good.

## What went wrong

- The time was first saved in the data folder. A test with a holder that keeps everything showed a wiped node storing expired pages before it had turned fresh. It is now beside the key. A seat that is new, or was long away, can still take some from such a liar in its first seconds. It deletes them at its next step.
- Erasing by a record's size would have overwritten the start of the next record: one from before disk version 9 is read as a byte longer than it is. That was found by reading.
- The first run on real processes found expired entries in a new segment of the spool, at the node that had been away. They stay for the spool's 12 minutes. That was left so.
- A quiet node keeps repaired pages in its journal until that has 16 MiB. Each step now closes the journal's file.

## What was tested

- `ExpiryTest` has seven whole cores in simulated time: new disks for all, a power cut, a week's absence, growth and retirements, a shortened hold, clocks 900 days ahead, a cut across a longer retention, a liar's word and a thief's backdated pages.
- `ExpiredPagesTest` cuts the power at every write and sync of a deletion, on real files.
- `lab/cases/logs/retention.py` has six processes, and searches every byte of their data folders for the expired entries.

[An independent test](breaking-retention-and-run-keys.md) found two more bugs. The simulator's sweeps set no retention, and `model/logs.pml` has none.

## Run keys in volumes

A page under [a run key](page-keys.md) carries that key, which is 352 bytes. The pages that join a volume together now share one record of it. In the rig among 300 seats, a page then takes 469 bytes besides its entries and request keys, in place of 805. For 677 logs at 1.5 pages a second, that saves 11 TB a year.

The key is not kept once for each volume, or for each store: one rotten record would then cost thousands of pages, and a writer would have to know what the file has. Once for each batch costs 4 bytes a page.
