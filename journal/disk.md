# The disk

*Status: partly replaced by [written-once](written-once.md). Subject: disks.*

## The problem

Three loads with different needs share one folder (figures are the target's):

- drafts and claims: 200 replacements a second, each on the way to a block, so one sync must be one
  `fdatasync`;
- the vault: 200 pages a second for years, with an index that does not grow and no scan at start;
- news: 6,000 pages a second, kept 12 minutes, never synced.

## Options

Only the last was built. The others were set aside on arithmetic.

| option | why not |
|---|---|
| A file per log and per value | A sync that covers several authors is several `fdatasync`s |
| One log of everything, in segments | Replaced drafts are half of it, for good. And a catalogue of which segment holds which pages grows by 270 segments × 75 logs a day |
| An embedded key-value store | Not tried. We need damage to cost one record, and a failed sync to be survived without a restart |
| **A journal, emptied into a file per 4,096 pages of a log** | Pages are written twice, and emptying costs a sync per log, in the background |

The file system is the vault's index: a start lists names, and memory holds runs of volume numbers and
the places within at most 512 volumes. Listing does grow: 15,000 names per log and year at two pages a
second (extrapolated), until they are archived.

To find the next record after damage, a reader needs a marker that content cannot hold. A secret in a
file's header would be lost with the header, so it is in the folder's name.

## Figures

Microbenchmark, one run each, 15 s, ext4 on a virtual disk, on a 32-core machine with a load average
of 40 to 50 from other work. The 100 nodes are 100 disks in one process, each with 1,000 news a second.

    scripts/mvn -pl node -am test -Dtest=DiskBench -Dsurefire.failIfNoSpecifiedTests=false

| a draft's wait for its sync, ms | appending: p50 | p99 | max | zeroed ahead: p50 | p99 | max |
|---|---|---|---|---|---|---|
| 1 node at the target | 1.28 | 6.8 | 24 | 0.93 | 7.1 | 11 |
| and a 4 MiB checkpoint each second | 0.69 | 8.0 | 13 | 0.49 | 8.3 | 12 |
| 100 nodes on one disk | 0.81 | 5.5 | 73 | 0.58 | 4.7 | 47 |

Zeroing ahead takes about a quarter off the median and does nothing clear for the p99; the second row
beating the first shows how much is noise. It was later removed, since it [writes every byte twice](evidence-lane.md#the-disk).

A checkpoint goes through the same journal, and the drafts behind it wait: at most 13 ms here. A file
of its own would not help, since a sync covers all that was saved before it.

With 12 minutes of news at the target (4.3 million pages, in the page cache), opening takes 1.7 s,
reading each page back 8.4 s in all, and the index 23 MiB.

## What the tests found

`RandomUseTest` cuts the power at a random write or sync. Its 8 everyday seeds passed at once; of 300
(`-Dseeds=300`), 7 lost a synced page. A volume's name was synced only if the file was new, but a file
left by an earlier run need not have a durable name. The test reached this through an empty volume,
where its drive is harsher than a real one; a kill between create and sync, and then a power cut, would
do it for real. Fixed in e4c4805; 500 seeds pass.

Five planted bugs are each caught: no sync of a volume, of its name, or of a journal file's name;
deleting a journal file before its values are durable again; and retrying a failed sync. The last one
first went unnoticed, because the faulty drive failed the retry too. It now reports success, as Linux does.

## Left

- If a page was put twice with different content and the later record rots, the earlier one shows.
- Gaps cost memory: a run per isolated volume. Only the rate of pages bounds that.
- The scrub reads through the page cache, so it sees rot only in what the kernel has let go of.
