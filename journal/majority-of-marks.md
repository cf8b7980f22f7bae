# Acknowledging on a majority of marks

*Status: replaced by [acknowledging-on-w](acknowledging-on-w.md). Subject: logs.*

**The problem.** Above 32 seats a page was acknowledged on f + 3 seats in most cells: 13 of 40. Ends, starts and final heads were counted as if it took a majority.
That gave [T4, T6 and T7](third-core-stolen-keys.md), and the rule that a start needs its witnesses let seven liars stop one ([S3](third-core-simulator.md)).

## Options

Only the last was built. The figures are arithmetic, for 3,000 seats and 1.5 pages a second.

| option | exact up to | against it |
|---|---|---|
| Readers and starts wait for all but one seat | any size | Two dead seats stop them |
| Receipts from a majority of all seats | any size | 1,500 receipts for each page, and a link to every seat |
| Heartbeats say which marks are synced | any size | A second round of gossip, so 1 to 2 s. Liars or an outage force a bit for each log into each heartbeat: 13 Mbit/s |
| One public committee for each log, for all three counts | its size | Liars choose their seats, and can be all of it |
| Copies at most of a private sample | its size | Three times the disk |
| **Marks at most of a private sample of 256** | 256 seats | [Odds above that](../docs/limits.md#logs) |

With a sample of 128, about one author in a hundred could not write while 40% are down. With 256 it is one in 2,200.

An author asks 9 in 16 of its sample, holders first, and the rest only after a timeout. The question and the receipt are under 40 bytes each, with no signature.
The page comes by gossip, and the mark shares the fsync of the holder's list. At 3,000 seats that is about 125 more of each for a page, so 375 more frames a second each way.
Where the witnesses are enough, nobody else is asked. The cost in CPU was not measured.

My first plan had a seat whose mark lags store the page at once. But a holder keeps at most four stretches of a log, and fills the gaps between more. After a few restarts
every member of the sample would have held most of the log. So a seat gets a copy only after it has been asked twice.

## What went, and what could not

A start now needs one count: 70% of its sample, in each roster under which it may have written. The rules for witnesses, for cells (T6) and for 150 of 168 are gone.
The price, at 3,000 seats: with 25% down, 2% of reboots wait, and with 30% down 46%. A count over all seats had a sharp edge at 30%.

I expected T4's rule to go too. It changes nothing up to 256 seats now. But above, a power cut of all leaves a page with only its holders and its sample, and a count of seats can miss them all.
So the end of a large mesh's log whose author is gone still takes a question to every seat, at 1,000 a second.

## The model

`model/logs.pml` has seats that give only marks, and a new property: too few seats could say that a log ends before an acknowledged page.
With 8 seats, of which half hold the log and one lies, a snapshot of the author repeats no number (2,534,842 states). With 6, a thief displaces no page (1,194,146 states), which was a listed limit.
One mark fewer breaks each of the three. My first planted variant held all the same: it had no stand-ins, so the second page found no holders.

## Other faults

| fault | found by | fix |
|---|---|---|
| S2: a wiped holder stored a thief's page below its final head | the simulator | It first fetches a proof. Refusing outright would fail every retry that needs a stand-in |
| V4: after a wipe, a retry was a 503 until repair reached its page | the black-box check | The same fetch, out of turn |
| Seats that had lost their marks endorsed a rival of a final page | reading | They first learn each head from a majority. At W, three such seats of seven could never learn. They do endorse an empty log, or a mesh that is mostly new keys would never begin |
| **Acknowledged pages between the final head and a split were 503s for good** | reading, then played | Makers listed only the mark or the final head. A quarter now try a page between |
| The same below a page that all had marked, and a power cut took | reading, then played | That, and a saved mark has the four hashes before it. The list of receipts grows from about 9 to 34 kB at 3,000 seats (arithmetic). A thief can lose more pages than four |
| V5: seats that had missed a final head and taken a rival never learnt it | the black-box check | A head spread only by turning final again. A poll now takes it from over f seats |
| V6: a short 200, with two liars of 11 and an author that was put back | the black-box check | The author answered for its own end while it was still asking |
| Seed 380: a new key never wrote | the simulator | The founders had to make up for replaced keys, though today's f could silence more of them than their own f |
| Seed 469: a new key never got ready, with one of 4 seats away | the simulator | It needed a checkpoint of W old seats. A majority is one too many at some sizes, so it now takes the exact count |
| Seeds 701, 740: a retired key's log had no end | the simulator | Its last page was on a minority, and gossip drops a retired key's pages. Over f endorsements now start a catch-up. With fewer it is [a limit](../docs/limits.md#reads) |
| 300 reads sent 16,384 questions at 64 seats | an old scenario | My wider sample had made it worse. Reads of a log now share a poll |

A holder whose `last-seal` was an old copy counted for another's start, even when its own log showed that (K1-backup). It now notes the time, and counts only for authors that have signed since.
The note is in the data folder, and reads do not use it.

The fix for seed 469 uncovered a hole: with two of a page's three holders rebuilt and the third down, a snapshot repeated a number. The old scenario for that had passed only because the roster never took effect.
New keys now count for a start only while half the sample remembers.
