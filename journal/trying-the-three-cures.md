# Trying to break acknowledgements, the ceiling and retries

*Status: a check. Subject: the whole design.*

A model that had written none of them read the code of [the two ways to acknowledge](two-ways-to-acknowledge.md), [the ceiling](ceiling.md) and [retries](retries.md), and attacked it for half an hour with the liars' keys.
The real nodes shared four full cores, and each scenario ran once. **No entry was lost or altered, and no `fresh` answer lacked a block. Liars could keep the mesh stale in two ways, which are mended.**

## The ceiling

These ran on simulated time, and the liars were otherwise silent. The figures are the honest nodes' share of two minutes.

| attack | seats, liars, dead | before | after |
|---|---|---|---|
| Each seat gets another expired page, beyond the liar's log | 7, 1, none or 1 | no harm | no harm |
| Two logs, in opposite orders, in an idle mesh | 11, 2, 0 and 16, 3, 0 | **stale from 11 s on, to the end** | no harm |
| The same, with four posts a second | 11, 2, 0 | 20% not ready | no harm |
| | 16, 3, 0 | 49% not ready, 3% stale | no harm |
| One seat is shown a ceiling of its own before each heartbeat, in saved-up turns; idle | 7, 1, 1 | **12% stale,** with the first mend in | no harm in the test |
| The same, and it lists an expired page that only that seat has | 7, 1, 1 | **11% stale,** likewise | no harm in the test |
| Those two, with 2 to 13 victims, idle or writing | 11, 2 and 16, 3; up to 2 dead | no harm | not run again |

**Expired pages.** A node takes one, since it shows that nothing below is wanted, but neither keeps it nor passes it on. Its maker listed it all the same. With one liar the seat that has the highest page holds every ceiling, and its watermark carries the rest. With two, every seat holds only its own.
A maker now lists an expired page only up to its mark. That alone would have opened another hole: a marked page in the gap below an expired one counted as awaited, so its seat stated no time for others' ceilings. It counts no more.
To list nothing that has expired is simpler, and was not built: a wiped seat could then state no time until it had fetched the last page of every idle log.

The first try found nothing. It used pages that were four minutes old, with a life of 30 s, but a node keeps pages for 11 minutes at least. So the older `CeilingsTest.norDoesAnExpiredOneThatASingleSeatIsGiven` gives a page that gossip still takes.

**A ceiling for one seat.** Further rows of zeros give the same pages another hash. Of equal times a seat names the newest ceiling, and nobody asked for one that at most f seats name. With one seat dead, that seat's time is needed.
A node now asks as soon as its covered time is overdue. Asking is no help against an expired page, so of equal times a seat prefers a ceiling that lists no more than it would.
To prefer the ceiling that most seats name was considered. It would keep an idle mesh on a ceiling that a wiped node can never hold.

**Tried later, with no harm:** a private ceiling with a strictly better time, because a second liar gives the victim a new page with it each time. That was 11 seats with just W honest ones running, in three rhythms (`LyingCeilingsTest`). **Not tried:** any mesh of over 16 seats.

### On real processes

| run | result |
|---|---|
| `liars-bridge-three-sides`: 11 seats, sides of 5, 2 and 2, two captured seats, a wipe behind the cut | All rules kept. From 12 s on the four were never fresh in 3,317 answers, and the five always |
| The runbook's lost pages: 7 seats, five wiped, the two accusers away | Stale until the pages were given up at all five. The mesh then blocked, and the old block came when the accusers did. **`/readyz` did not name the page,** as the runbook then said. `repmesh status` now does, and `GiveUpPagesIT` plays it |

## Acknowledging

| run | result |
|---|---|
| `second-path`: 10 seats under load, three dead and a wipe, then four dead. A thief gives those four another branch behind a cut, and all lose power | All rules kept: 4,174 entries read back, and 67 posts looked up on every disk at their 200. With four dead all 223 posts got a 200, in 0.76 s at the median and 1.16 s at worst. During the theft the four answered 503, also with `local=true`, and afterwards gave the true 386 entries |
| `stolen-after-a-cut` | The logs were right. The judge was not: it took an island of W seats for cut off, which shows only once a slow run makes that cut last 30 s |
| `bare-majority` | The logs and blocks were right. The judge expected a retirement to take effect with four of seven old seats, which promise 49 now rules out |

Both rules of the judge were mended, and both records then passed.

## Retries

`lab/cases/record/retries-across-new-keys.py` has three clients retry through a kill, two wipes and two new keys on new machines. Each of 742 requests was logged once, with the same numbers in every 200, and each answer from an earlier key's log said `expired`. Three of them were in flight as their machine was lost.
`sense --follow` reported an ongoing scan once under each new key, within 2 s of the node being ready.

We guessed that a page could reach the others by gossip alone, without its request keys, and so be logged twice. In 17 simulated runs the author reached one seat only and died, and that seat died with it, later or never. Each request was logged once. Where both died at once no other disk had the page, and we did not check that any seat had heard it.

**Not tried on real processes:** a retry that is older than a life, and a thief who plants request keys.
