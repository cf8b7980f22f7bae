# Drafts, seals and finding the end of one's own log

*Status: deleted design. Subject: logs.*

## The problem

Two sealed pages at one position brand a reporter for good. So an honest node must never seal two,
even when it starts with an old or empty disk, which it cannot tell from a plain restart. And an
acknowledged entry must survive the same loss.

## What was chosen

One draft at a time, as a single proposer with amnesia would run Paxos (`core.custody`).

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
  make *f* + 3 holders where that is affordable. Meshes under about 70 seats need none while all answer.
  That still left a timer in place of the copies: see [what proves three copies](three-copies.md).
- **A read of a silent log ended early.** It trusted the last head heard by gossip, and a retired key's
  last page had never been gossiped. The simulator found it in its first 40 seeds. A log that has been
  silent for 3 s is now asked for at all its witnesses.

## An old roster

A wiped node starts from its roster file, and its last page may be only at seats added since.

| option | for | against |
|---|---|---|
| Every answer comes with the roster (the first fix) | no new message | About 1 GB for one start at 3,000 seats, on paper, so it was limited to 64 rows. |
| **An answer names its roster's version, and counts once the asker has it** | one roster is fetched, and a liar who names a false one is merely silent | one more round trip |
| Keep the newest roster outside the data folder | no protocol at all | The folder no longer holds all state, and a new machine has only the file anyway. |

If more than half the old seats hold the new roster, enough answers cannot be had without it. Until it
has spread that far, an author that has sealed with new seats alone and then loses its disk can fork.

## Islands

Above 16 seats a holder counts for its whole cell, so a scattered minority can seal: 9 seats of 32.
A cut along sites does not do that, since a cell lies within a site unless its sites are tiny.

Only the author writes its log, and it is on one side, so the cut alone loses and forks nothing: the
pages are on three disks and spread at the heal. But recovery may leave 30% unheard. If the author then
loses its disk *and* starts on the other side while the cut lasts, it forks, and what the island
acknowledged is on the dead branch.

`CustodyTest` plays that at 40 seats, and entry 1 was acknowledged twice.

| option | outcome |
|---|---|
| Recovery waits for whole cells | Not built: 1% of 3,000 nodes being down already denies it. |
| A seal needs half of all seats | Not built: 1,500 receipts for a page. |
| A node drafts nothing once it has had links to at most 45% of its private sample for 2 s | The first fix, and kept. A silent link ends after 4 s, so it left an island 6 s. |
| Treat witnesses and stand-ins apart | Chosen, as below. |

I had taken it that no count closes this, since any member of a cell may be its holder. But the witnesses
are few and known, and stand-ins are rarely needed for a majority. So each gets its own rule:

- **A majority that needs stand-ins** seals only once 45% of the sample have answered a probe sent after
  the draft. So an island cannot seal that way. It costs nothing while most witnesses answer, and otherwise a
  round of probes and at least 100 ms a page.
- **A node whose disk is behind** does not write while the witnesses that it cannot reach could be a
  majority with it. So it finds what an island of witnesses has sealed. One that has a link and does not
  answer holds nothing up.

The price: if most of a wiped node's witnesses are gone for good, or are liars who refuse its links, it writes
again only with a new key. Up to 16 seats neither rule can apply.

Both rules turned out to be too weak, and were [replaced](recovery-quorum.md).

The 45% were counted in links to the sample, but the sample was drawn again by its answers. So a few liars who answer and hang up could keep a node that
reaches 53% of the seats on an unlucky sample, and from writing, for good. A census that finds a majority now counts too (`ProbesTest`). We looked there after
one simulated majority of 53% refused a request. That run could not be replayed, so this is a cause that fits, not one that was traced.

## A forker's history

A proven fork used to stop all repair of that log. In a simulated mesh of 6 seats, replacing the five honest disks in
turn then took every copy of a verdict that was acknowledged before the seat was captured, with no warning.

| Option | Outcome |
|---|---|
| Repair up to the fork | The forker chooses where it forks, and can fork page 1 |
| Repair it as any other log | The forker alone could go on filling disks at four times its allowance |
| **Repair the pages that are vouched for, and never from the forker** | Chosen. Pages that too few others offer are not fetched, and the log is shown as short of copies |

That left pages named by number alone, so another liar could hand out a different branch under the same numbers. So could the forker, before its fork was known.

| Option | Outcome |
|---|---|
| Fetch backwards from an agreed hash | One source at a time, for every log, and the forker can still ask a node to keep a page |
| Fetch each page of a forker from all its holders | 16 to 40 times the traffic and the signatures |
| Replace any page that most holders disagree with | Lying witnesses could then destroy honest copies, with no disk lost |
| **Fetch as before, then check what was missing at the start** | Chosen. A hash in each inventory shows the fork. Then the holders vote on the last page of each run of up to 256, and a run that loses is fetched again |

A log that has not forked costs no message more. A run that no vote settles is shown as short of copies. Left: pages that a forker has a node keep before the node is first fresh
are not checked if it restarts in between; and on a disk with a gap, the pages after the gap can be outvoted too.
In a large mesh, liars who are most of the log's witnesses can still pass off new pages, or another branch, as history to a node that has just started.

## A stolen key

A fork proof has no trustworthy time, so a thief's fork after a rotation looks like the owner's before
it, and nodes hear of the two in either order. The rule must not depend on that: a seat weighs nothing
while its *current* key has forked. So a new key also pardons a real forker, which takes the holders of
the enrolment keys.

Left: with a lying peer, a thief can still show made-up pages of the old log to a node that holds none
of it, since a roster does not say where a retired log ends.
