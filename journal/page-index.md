# Finding a prefix's pages

*Status: stands. Subject: disks.*

**The problem.** Late outcomes and questions about the past need the pages that name a prefix. At 3,000 seats and 150 verdicts a second, a witness of 40 logs stores 5.3 million pages a day.

Only the last option was built. The figures in this table are arithmetic.

| option | why not |
|---|---|
| A Bloom filter for each 64 pages | 1.25 bytes an entry, but a lookup reads every filter whole |
| One sorted table for the disk | The fewest reads, but it needs merging and deletion, which the shelf lacks, and a second store in every simulated disk |
| A hash table for each volume | Up to 4,096 pages of each log are not indexed yet, and most questions are about those |
| **A hash table for each 256 pages, on the shelf** | Chosen. The shelf already survives crashes and rot, and whatever is missing only costs reading the pages |

`PageIndexTest` has 2,048 pages of 100 entries, drawn from 50,000 prefixes. The index took 2.42 bytes an entry, when a stored page took 909 bytes: **27% more disk.**
A search for one prefix was charged 46 kB, where reading all is about 2.5 MB. Nothing was timed on a real disk. From reading: the store opens a cold volume by reading it through, on the core's thread, so the first search of old days reads far more than it is charged.

A segment with a gap is not indexed, or a liar could have it built again for each page that it fills in. So a liar can make its own log slow to search.

**What failed.** The simulator read every record on the shelf as a page, so its long seeds threw once a log had 256 pages. No simulated seed had been run before the change landed.
