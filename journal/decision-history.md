# A history of decisions

*Status: stands. Subject: operating.*

**The problem.** A minute after a block ended, nothing said that there had been one. Claims are kept for 73 minutes and evidence for 11.

## What to keep

Only the last was built.

| option | why not |
|---|---|
| Nothing: tally the logs again | It lacks that day's weights, lifts that waited, and the allowlists. It says what should have been, and an operator asks what was |
| The certified claims, for 90 days | Any wiped node could fetch them. But they hold every renewal, and no allow, local block or staleness |
| Ask peers for a time that the node missed | It takes over f of them to be believed, which is 600 disks, and a message. An operator can ask a second node |
| **Each node's own changes of state** | Outside the core. It knows nothing of a time at which it was not fresh, and says so |

Each file starts with all that is in force, so a question reads one file. Each frame states up to when the file is complete, so damage only shortens what is known. A test flips and cuts every byte.

A proof needs the time of a quorum that bears out the moment asked about, and renewals change that time without changing the state.
Our first idea, to record a renewal when its end crosses a coarse boundary, fails on paper: the last renewal within a step outlasts the recorded end.
So a block is recorded again only when its *recorded* end passes. That is once in 70 minutes, however often it is renewed.

For a time that a node missed, a block that it learns of later tells since when it has held. The first version believed any such record.
Reading it again showed two wrong answers: a node that starts in a cut shows a block from its disk that was lifted meanwhile, and so does one that was paused. Now only what it learns on its way to `fresh` counts.

## What it costs

The writer and the lookup called directly, for a day of simulated time, on a machine at a load of about 60. Each block was first `local`. One run each, with 15 lookups.

| blocks | a day's files | a lookup: median, most |
|---|---|---|
| 100, renewed all day | 0.17 MB | 9 ms, 145 ms |
| 400,000 in one burst | 21 MB | 46 ms, 167 ms |
| 400,000, renewed all day | 186 MB | 38 ms, 424 ms |

We had guessed 35 bytes a block, and it is 54. In the last row 4 GiB last for 23 days, not 90.
The burst took 0.9 to 1.4 s of the history's thread, and 74 MB of heap with its prefixes. Blocks that await a certificate were then taken out of the queue of ends; that gain was not measured.

Finding the verdicts is bound by the holders' limit of 4 MiB a second. In `TestMesh`, 16 seats wrote 150 verdicts a second for 15 minutes, and one node scanned all 16 logs through the index:

| question | simulated time |
|---|---|
| a block, 5 minutes ago | 110 ms |
| no block, 5 minutes ago: accusations and clears are each a scan | 250 ms |
| no block, now: the newest pages have no index yet | 1,250 ms |

A holder at 3,000 seats has 40 logs, so the last would take about 3 s, and miss the aim of 2 s. So an answer now says whether the log has clears, and only those logs are scanned for them.
An address that was not blocked still takes two scans, its own and its /24's. Neither change was timed.

A tester found that a renewed block was explained by the quorum on record, with that as its "support then", though a newer one was alive. So the verdicts of that moment are always fetched too.

## Searching a log

A verified read of a week is 90 million entries. A holder's index skips nearly all of them, but then it can hide a page. So three search, every signed page counts, and the cursor is their median.
With the least, one liar could stall the search; with the greatest, end it.

## The records behind a verdict

A line's number alone points at a file that is rotated away within days, and a router's flows are in no file. Sending the records to the node would put raw traffic behind a read token.
So the sensor keeps them itself. What that costs its throughput was not measured.
