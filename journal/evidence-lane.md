# The evidence lane: no copy of all news, and giving way

*Status: deleted design. Subject: gossip.*

## The problem

Every node wrote every page's news to its disk, replayed it at start, and served any pull from it. With the
evidence's scratch files that was 11 MB/s at 3,000 seats. And a node that was short of CPU read everything late,
so it was late with its decisions too. This replaces the disk copy of [following logs](gossip.md), and the
long pulls of [catching up](catching-up.md).

## Where news is

| age | where | who asks whom |
|---|---|---|
| seconds | a ring in each node's memory (`NewsRing`): 8 KiB a seat, and at least 8 MiB | whoever claimed the page (`Pulls`) |
| up to 11 minutes | the vaults of the log's witnesses, stand-ins and author | its own cell's witness, then others at random (`Gaps`, `HolderChoice`) |

- **The ring** drops the oldest pages first, down to the last 5 s, and only then trims the logs that take the most. With
  equal shares (on paper) one large page would push out a forker's own evidence, and forks are proved from the ring.
  Many flooders at once still can, and their fork then shows only where a vault or a head conflicts.
- **Earlier rosters need no case of their own.** A seat's rank for a log is the same in any cell, so those just behind
  a witness are its stand-ins and the likely witnesses of before. After three failures the claimants are asked too.
- **A holder keeps a log only while its answers are full and prompt.** So a liar that trickles loses it at once.
- **False claims** are chased only for a log that has stood still for 3 s, once a second, for about a minute. At most ten dials a second go to that.
- **The witness must find the oldest live page.** A liar can make that search dear in its own log, so it is made once
  a second at most, and the author pays.
- **How far a retired key's log counts is saved,** since that used to follow from the copy.

**The price.** A page that a liar gave to no witness is gone once it leaves the rings. A node that starts later lacks that log
until the page expires, and its tally is short by that liar's weight. The decision lane makes up for it. A key that is
retired while every node is down loses its last ten minutes, since nobody can vouch for them.

## The disk

Rig, `--nodes 3000`, one run each, as `write_bytes` counts it. The machine was shared.

| | MB/s |
|---|---|
| before | 11 |
| no copy of the news | 10.6, most of it scratch files |
| the journal alone, not zeroed ahead, and with drafts waiting up to 25 ms to share a sync (31 a second) | 0.51, with the first design's pages and checkpoints |
| all, with evidence in memory and cold verdicts in their cell (70 s of `--traffic steady`) | **0.33** |

[Zeroing ahead](disk.md) wrote every byte twice. Without it the file system commits its own journal at each sync, which
`write_bytes` does not count and we did not measure. A page is still written three times: as a draft, sealed, and into its volume.

## Giving way

1. **Frames have two priorities** (`Wire.canWait`). Those that ask for work on pages wait behind the rest, and are dropped after 2 to 4 s.
   So a slow witness falls silent, and authors turn to stand-ins.
2. **A source whose pages have waited 2 s is unsubscribed,** and its logs become gaps like any other. With a third of the logs
   shed, swaps carry no heads.
3. **Gaps are filled when no news waits:** eight requests at once, and one while ticks are late (`SpareTime`). With none, a whole mesh that
   stayed short of CPU would never tally again. A log is followed again when a holder has no more of it.

Rig, `--nodes 3000 --throttle-at`, a twentieth of a core for 30 to 40 s, one run each:

| build | what held the core up | unread in the sockets | `recovered_s` |
|---|---|---|---|
| logs shed one by one, the first design's catch-up | finding 3,000 logs late took longer than the relays took to fill the sockets | 17 MB | 27 to 47 |
| with the decision lane | the node took every log for silent, and searched them all in a tick of 19 s | | 6.0 |
| whole sources shed, and nothing optional while ticks are late | each turn read 5 to 9 MB and delivered 50 frames, since a slice of 5 ms ended at the first stop | 32 MB in memory | |
| reads bounded for each turn, and a slice as long as the reading took | dials, for a wider sample; a turn every 5 to 14 s | under 1 MB in memory | 3.6 |

**The target of 10 s is missed.** In all four, blocks waited for the end of the throttle. In a fifth run the node also put off its polls of heads
and credibility, its census and the redrawing of its sample while ticks were late. Its turns were then 3 to 8 s apart, and blocks came meanwhile, after 13.6 s at the median and
23 s at p99. A turn takes some 100 ms of CPU, half of it in reading 450 sockets. Going further needs fewer links. The machine was overloaded in that run.

**A wiped node** (`--warmup 25 --seconds 60 --wipe-at 25 --traffic steady`, one run, at a load average of 100) was fresh after 12.4 s, and showed no block late, but 7 were
missing at the end, which was not traced. It had 50 s of news to fill in, not 11 minutes. Two longer runs took 19 and 124 s, but in both the rig itself was seconds behind.

**Not measured:** a full backfill, what it costs those who serve it, and a whole mesh with half its CPU.

## What the lane costs

Rig, 3,000 seats, before verdicts stayed in their cell. Mbit/s without TLS and TCP, averaged over a run that was throttled for a quarter of the time:

| | relays | drafts, seals and keepers | heads |
|---|---|---|---|
| in | 13.2 | 1.6 | 0.5 |
| out | 15.0 | 2.0 | 0.2 |

Of the core's thread, seals took 19%, delivering frames 5% and swaps 2%. Of a relayed header's 108 bytes, 96 are the seal and the
hash of the entries. Neither can be shorter, so what is left to gain is in fewer pages. Nothing was changed for this.
