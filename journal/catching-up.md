# Catching up in a large mesh

*Status: deleted design. Subject: gossip.*

## The problem

At 3,000 seats a node that has lost its disk must take 11 minutes of news, 3 million pages and 170
million items, while the mesh makes 4,500 more pages a second. It took [10,500 to 16,000 a
second](cheaper-pages.md#how-long-a-wiped-node-takes), slowing as it went, and was still syncing after 5
minutes. A node that falls behind, or restarts with a good disk, pays most of the same costs.

**It now gets there, but two minutes and 512 MiB are both still missed.** The latest figures are
[further down](#wrong-answers-and-settling).

## Figures

All are from the rig, one run each, on a shared Intel Xeon VM with other work on its 22 cores. The
load average is given, since it moves the figures by half. The first row is

    ./repmesh bench rig --nodes 3000 --warmup 30 --seconds 500 --wipe-at 170 --traffic steady

For the rest one such rig ran on, while its node was killed, wiped and started by hand with each build,
without the class cache. Times are from the kill. **These runs were not judged**, and what the node's
relaying suffered meanwhile was not measured.

| build | news held | load | has the news | fresh | MiB in the replay, peak |
|---|---|---|---|---|---|
| before | 200 s | 40 | | not by 136 s | peak 715 |
| `b042ab4` | 190 s | 30 | 53 s | 65 s | peak 607 |
| a little later | 330 s | 25 to 35 | 65 s | 112 s | 472, 637 |
| `d8dd4fa` | 500 s | 26 to 50 | 100 s | not by 135 s | 477, 652 |
| as `4dbf193` | all | 40 to 65 | 165 s | 325 s | 477, 735 |
| the same, at `nice -10` | all | 40 to 55 | 150 s | 234 s | 473, 753 |
| the same, a restart with its disk | all | 30 to 38 | 95 s | 158 s | 513, 723 |

The replay takes 30,000 to 37,000 pages a second at a load under 30, and no longer slows down. From the
node's own disk it takes 42,000. By then the rig had run so long that it had 72,000 to 85,000 blocks.

## What changed

- **No hearings during a replay.** They took up to 27% of the thread, to judge verdicts that were not
  all there yet, for weights that the node then takes from its peers anyway. They now wait until it
  has. Meanwhile it keeps the latest 131,072 confirmations, shared equally among the seats, where it could
  keep 3 million. That is all of them in a small mesh and 44 a seat at the target. The price: there, for up
  to 11 minutes, its opinions rest on fewer confirmations than its peers', on top of the charges that
  it adopted.
- **Trays.** A replay's verdicts wait, 8,192 for each drawer, and are filed together once the drawer has been
  read into the processor's cache. The pool fell from 39% of the node to 31%, while the node did about
  twice as much. For live news [the same idea](cold-evidence.md) saved nothing, in commit `0837fcb`: its
  trays were a quarter of the size, and had to keep bounds.
- **Twelve long pulls at a time**, for the logs that are furthest behind. Before, any peer with a claim
  had a request open, and logs that happened to finish early were followed live at a seal a page. Now
  they finish together. A pull holds its place for 150 ms at most, and only a peer whose last answer was
  large and new needs one, so silent liars hold none.
- **Settling gives way** while pages arrive over 2.5 s late. It had put the node out of touch, which began
  the catch-up again. After a break of under 30 s in a large mesh, only heads and credibility are asked
  for again, and the slices of blocks go on from where they were.
- **Settling in rounds.** All three nodes with all the news went stale within 4 s of turning fresh; the
  one that was left to run was fresh again 23 s later.
  We think that the cause is all that fell due during a minute or two of settling, which was then done in one
  go. A long round is now followed by another, for as long as they shorten by a quarter. This came last,
  and **has not been run in the rig**.

The first three landed together, so we have no figure for each but the profiles.

## What was left

Settling reads and tallies 60,000 dossiers, some 20 s of work. But by then the node follows the mesh live, which
on this machine takes three quarters of its thread, so it takes 80 s or more. Whatever makes live news cheaper
shortens it. The memory peaks then too, with the snapshots, the cases and the cache.

A restart with a good disk said `stale` from about 30 s until it was fresh, where `syncing` would be truer. It
reads one log after another, so for a long time most seats show no progress.

Not built:

- **Only appending marks, and building the tabs a bucket at a time.** By the profile it would save
  another 15% of the replay at most, for a second way to make a tab.
- **Putting off hearings until the node is fresh.** That frees 12% for settling, but the pool would find
  quorums on weights that are a minute old.
- **Not fetching news that will have expired by the end**, which is a fifth of it. It needs a second rule for
  when a log may have a gap.

We had guessed that the replay was the whole problem. With all the news it is now about two thirds.

## Wrong answers, and settling

    ./repmesh bench rig --nodes 3000 --warmup 30 --seconds 900 --wipe-at 630 --traffic steady

The first judged run, of 960 s, said fresh after 142 s, and seemed to show 7,023 blocks 20 s after that. We
suspected a backlog of events. **The benchmark was wrong:** it gave a node two minutes to recover, and then counted it
as connected whatever it said. An earlier run, fresh after 165 s, was "late" by 43 s in the same way. A
node now counts as out until it is fresh, and taking over two minutes still fails the run. No test covers this.

The lifted blocks that it showed were [a real bug](bugs-found.md#by-the-second-hour), the one that broke the hour.

Two changes were made for time and memory:

- **Adopted blocks are shown unread** (`Reprieve`). Only clears can lift a block, so a starting node counts them
  as it replays, in 1 MiB of shared counters that can only be too high. A block whose count is short of a quorum is
  read when it would be on any node. A tab could not tell this, since it has one bound for both stances. Liars
  can push the counts up, and then it is read as before.
- **Less is held at once.** The pool opens without first listing every watch, the peers' credibility is read in
  place, and a round of answers is 8 MiB, not 16.

Two rigs side by side at a load of 10 to 14, one run each, polled every 5 s. `f94b64f` has other changes too, among
them a wait for pages to arrive promptly before it says fresh.

| build | has the news | fresh | MiB in the replay, peak | judged |
|---|---|---|---|---|
| `edd62c9` | 105 s | 173 to 178 s | 473, 702 | no |
| `f94b64f` | 119 s | 152 s | 480, 635 | no late, missing or false block or lift |

What follows the replay fell from about 70 s to 33. The replay itself was slower in the newer build, and we do not
know why. It alone now takes the two minutes, with its thread saturated. In one profile of it the pool took 35%,
signatures 12% and decoding 9%. The last 33 s were not profiled. Soon after a catch-up, in an earlier run, a full collection
freed 75 MiB of a heap of 430, so about half of the rise is garbage.

A run of 840 s without that wait was fresh after 160 s, with no late or missing block. But it was up to 8 s behind
as it said so, and showed one block 3 s after its clears, which counted as a false block.

## Opinions, and the rig's judging

Each confirmation walked every verdict on its prefix, and asked of each whether its opinion could still
improve. A transcript now keeps its seats as a set of bits, so 64 are passed over at once. The output of
`./repmesh arena --json` is the same to the byte. The saving in a steady mesh was not measured.

The reference now sorts only what is new in a tally, and the trace is generated, dealt out and ruled on
at the same time. On the first 40 s of a trace for 3,000 seats, 5.3 million events, a throwaway program took
5.9 s where it had taken 11.3 (8 busy cores, once each), and every prefix had the same phases. A whole run's
judging was not timed again.
