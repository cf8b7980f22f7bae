# A long tail: pages flow whether or not they can be acknowledged

*Status: stands. Subject: logs.*

**The problem.** An author stopped after four unstored pages. In an even cut nobody can store a page, so after some seconds neither half pooled anything: three of a half's six nodes accused an attacker, and the other three did not drop it.
The sensor stopped too. It read no further once 50,000 verdicts were unacknowledged, which takes under six minutes at its usual rate.

## Options

| option | outcome |
|---|---|
| Gossip verdicts outside the log, and log them at the heal | Not built. They would have two stamps, or no fork proof, and evidence two sources |
| Raise the four to thousands | Not built. Every page would be repeated to every holder for the whole cut, and each new page would rewrite the tail |
| **A long tail that is appended to, of which only the oldest pages go to the holders** | Chosen. Holders and marks need no new rule, since a thief could always sign a tail of any length |

While the window is full, pages are 2.25 s apart, the pace that slow storing had already. So a half hour is 800 pages, and an overloaded mesh still sheds pages.

## The rule that was not needed

[The draft](one-page-of-rules.md#left-for-later) held back the marks of old pages until a ceiling covered them. The fear was that the seats of the larger side would refill at different speeds, hold none of each other's ceilings, and turn stale.
Two other cures were drawn up: makers list old pages only up to their marks, or the refill leaves a backlog to its author.

None was built, because the fault did not show. In the simulator, with each node's refill slowed to between 15 s and over a minute, and each at another speed, the larger side's watermark lagged 4 s at most, among 12, 16 and 20 seats.
The likely reasons are three. The refill takes the newest pages first, so a log's gap stays open until its end, and neither marks nor ceilings move. Sweeps pass on what the quickest node has fetched. And the window moves all marks together.

What is left is the load. So a backlog's window grows only while storing is quick, and the mesh as a whole sends at most 8,000 such pages a second. That number is a guess, about twice what 3,000 seats sign.

## What had assumed four pages

| rule | now |
|---|---|
| A start that follows its log took all but the last four pages for stored | It stores them all again. The model loses a page without that |
| The author knew only its last 1,024 heads | It knows the whole tail, since a seat that is far ahead answers with its own mark |
| A retry sent its page at once | It waits for the page's turn, or the pages between would pass for stored |
| An author stopped after 10 minutes without a majority | 40 minutes. Readers admit an old allowance for 50 at least |
| A saved mark has four hashes before it, and a closing names as many | Unchanged. With a seat's memory cut to 32 pages, as among 3,000, heals of 100 to 440 pages still ended in 4 s, also after wipes, power cuts and with authors dead |
| Three tests and two cases kept a request unsigned by filling the tail | They reboot the node, or fill 16 MiB |

## On real processes

`lab/cases/record/even-cut.py`: 12 nodes at 150 verdicts/s each, on four cores of a busy machine, one run each. Every batch was retried, and found once in its log.

| cut | a side's quorum is `local` in | from the heal to `fresh` | to the last block | to every node writing |
|---|--:|--:|--:|--:|
| 6 and 6, 1 minute | 1.9 s at most | 4.0 s | 3.7 s | 4.3 s |
| 6 and 6, 15 minutes | 2.4 s | 15.3 s | 13.4 s | 22.1 s |
| 4 and 8, 13 minutes | 2.3 s | 2.6 s; the eight stayed `fresh` | 4.4 s | 20.2 s |

A real sensor with 500 alerts a second, in a cut of 130 s: its node's neighbour had 63,500 of the 65,000 verdicts as the last was written, and the log had each once after the heal.

## What appending gains by itself

Each page rewrote the tail with up to 1,000 unsaved request keys, and every 1,000 keys rewrote all 250,000. That shows only after 40 minutes at the benchmark's rate. Both files are now appended to.
One run each, side by side: 3 nodes, of which one has 250,000 keys and gets 100 keyed posts a second for 40 s.

| that node | before | after |
|---|--:|--:|
| written beside the key | 894 kB/s | 123 kB/s |
| the core's thread | 92 ms/s | 75 ms/s |

The machine was busy, so the second row is only a hint.

## Left

- A node acknowledges nothing new until its backlog is stored. By arithmetic that takes five minutes after a half hour's cut among 3,000 seats. Nothing that large was run.
- If the rest of the mesh stayed `fresh`, an island's quorum from over a life before the heal never becomes a block, and its `local` ends. An attack that goes on is renewed every five minutes.
- The sensor stops retrying a batch after 10 minutes, and reports it as given up, though the node has usually logged it.
- Over 750 verdicts a second get 429 in a cut, as at any node whose storing is slow.
