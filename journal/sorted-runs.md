# Evidence in sorted runs

## The problem

**evidence-fills.** The budget charged an honest verdict 36 bytes. But a liar's third vote turned two of them into a watch of 208, so liars within their quota could make a node drop verdicts.
Charging that in the old layout took 643 MiB among 40 seats, where a machine of 1 GiB has 512, and over 17 GiB among 3,000.

The same layout, a chain of chunks for each prefix, took 1.9 GB and 300 ns a verdict among 3,000 seats with no flood at all.

## The layout

Keys are ordered by a salted hash that can be undone, so it stands for half of the address. Each of 4,096 shards has one sorted run, and a tail of what has come since. A verdict is 4 bytes: the number of its page, and its confidence. A key is 20.
Every 30 s a round sorts each tail and merges it into its run, less what has expired and the repeats. Only a key that is in a tail, or has enough verdicts to be news, has a record with an alert.

| option | outcome |
|---|---|
| A run for each 30 s, never merged | Not built. By arithmetic its keys take 260 MB, not 50, since each is in most of the 24 runs. A tally reads 24 places. A flood's one-off prefixes need a table of their own, or 24 searches each |
| A counter for each range of hashes, in place of records | Not built. It saves a cache miss a verdict, but watches and alerts still need a row for each key |
| **One run a shard, merged in place** | Built |

## What is left of the bug

Honest seats can together send more than any stated memory holds. A node cannot know which verdict a later quorum will need: the same pages so far can go on to a block of any prefix in them. So it must keep all, refuse posts, or drop some and say so.
A quota that fits every seat at once would be about a third of today's, and the busiest honest sensors would get 429s in a mesh with room to spare. So it drops and says `partial`, which is now in [the limits](../docs/limits.md#of-pooling).
