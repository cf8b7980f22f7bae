# Drafts, seals and finding the end of one's own log

## The problem

Two sealed pages at one position brand a reporter for good. So an honest node must never seal two,
even when it starts with an old or empty disk, which it cannot tell from a plain restart. And an
acknowledged entry must survive the same loss.

## What was chosen

One draft at a time, as a single proposer with amnesia would run Paxos (`core/custody`).

1. After every start the author signs a *claim* with a higher incarnation and sends it to every seat.
   Each stores it, refuses older drafts from then on, and answers with the highest sealed header and
   the draft that it holds. The author goes on when `N - (N/2 + 1) + f + 1` others have answered,
   about 70%, and waits a little longer for the rest.
2. If a draft follows the highest sealed page, it may have been sealed, so it is proposed again.
3. A draft is sealed when the author's own disk and witnesses in cells with more than half the seats
   hold it. A witness takes draft *n* only on top of sealed page *n - 1*.
4. A client is answered when the *sealed* page is on disk at the same majority, and on 3 nodes.

## Options

These were weighed on paper. Only the chosen one was built.

| option | for | against |
|---|---|---|
| Acknowledge at the seal, without step 4 | one round trip and one fsync sooner | At the time of the 200 others hold only a draft. Showing drafts in `local` reads would show entries that recovery may replace. After a power loss, with the author gone, nobody could show the entry. |
| Send news with the draft | a block about one round trip and one fsync sooner (35 ms or so between sites) | A pool would count verdicts that never reach a log, and two drafts for one position are no fork, so a liar could show different votes to different nodes and never be caught. |
| Several drafts in flight | pages faster than one per round trip | Recovery must then settle a run of pages. No pace that a mesh can afford to check is that fast. |
| A majority of cells, not of their seats | simpler | Cells differ in size by up to three times, so cutting off 40% of the seats could take more than half the cells. |
| Five keepers for good, and the other witnesses only for a while | an eighth of the disk at 40 cells | It needs compaction and a hand-over between keepers. Every witness keeps everything for now, and repair is one rule: fill your own gaps. |
| The clock as the incarnation, with no claims | no round before the first draft | A wrong clock after a wipe lets an older draft outrank a sealed one. The clock is only the first guess. |

## What went wrong

- **The author's own receipt was not required.** Above 16 seats a majority is 9 to 21 known nodes. Had
  they all lied, or been among the 30% that do not answer, a plain crash with an intact disk would
  have forked the log. A review against the Spin model found it. The author's fsync runs alongside the
  others, so it costs nothing.
- **A wrong guess:** that 70% of the answers must include an honest holder. That holds only where every
  seat is a witness. In a larger mesh it is an assumption, and the README states it.
- **Liars can be all of a log's witnesses,** since everyone knows who those are. In one of 10,000 seeds, 19
  of 98 seats gave receipts and stored nothing, and a page was acknowledged on two disks. The first
  guess, that a witness without a link was being skipped, was wrong: the seed failed just the same. Now
  each page with entries also goes to up to 15 *keepers* that the author draws in private, enough to
  make *f* + 3 holders where that is affordable. Meshes under about 70 seats need none.
- **A read of a silent log ended early.** It trusted the last head heard by gossip, and a retired key's
  last page had never been gossiped. The simulator found it in its first 40 seeds. A log that has been
  silent for 3 s is now asked for at all its witnesses.
