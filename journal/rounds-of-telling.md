# Knowing that all has been told

*Status: deleted design. Subject: gossip.*

## The problem

A verdict that is held back is told when some node's tally shows that it is wanted: its reporter's, or that of a holder of its log.
After a restart or a stall of the whole mesh nobody tallies. The first node that does again has every recent page, and lacks those verdicts.
It said `fresh` without a block, or lifted one on old clears that liars had topped up.

A tester found it with real processes. The first answer was a wait of 3.3 s from the start of the node's own tally. On a starved machine
12 of 29 nodes were still wrong for about 2 s, since the wait was on the wrong node's clock.

## Options

| option | outcome |
|---|---|
| A longer wait | Any wait is too short for some machine |
| Count only pages that are not marked as behind | On paper. That mark is about a reporter's own verdicts, and says nothing of the logs that it holds |
| Mark a page whenever its reporter owes an excerpt | On paper. A liar's log can owe without end, and every node holds some liar's |
| One round | On paper. The last seconds of dead logs can be what makes a prefix warm, and only then are its older verdicts due |
| **Two rounds, shown in each page** | Chosen. [The rule](second-core/telling.md#after-a-restart) |

Two are enough: after the first, under 12 points of any prefix are untold, so one that has 21% is warm, and the second tells all of it.
The count shares a byte with the mark. In a mesh that runs every page says 0, so a node that restarts alone waits for nobody.

The rule also holds for a node that is fresh already. Had it applied only at a start, a few survivors of a restart would have
stayed fresh, and with the liars could have made the others fresh through their samples.

## What was measured

| what | result |
|---|---|
| real processes: 36 nodes of a scaled mesh on six busy cores are killed just after liars have cleared, and the accusers start 20 s after the rest | no wrong answer in one run with the bar at a majority, nor in one at 40%. Before, 4 runs had 1 with wrong answers, so this shows little by itself |
| simulated, `--profile scaled --seeds 1001..1200` | 199 pass. One has a [late lift](bugs-found-from-outside.md#not-mended) at stale nodes |
| simulated, `UntoldVerdictsTest`: the first node to tally has the others paused for 4 s | fresh without the block with the wait, never with the rounds |

Nothing has been measured at 3,000 seats. There the two rounds should take two or three heartbeats of 2 s, and up to 5 s more each if liars sit on verdicts that are wanted (model).

## Wrong guesses

- **Mixed seed 4275 was put down to this, and failed just the same with the rounds.** The page had never left an island. The check had taken a heal
  of 0 ms, between two cuts, for the end of the island.
- **A first test, with slow disks, passed without the rounds.** It takes a node that is quicker than the rest, so the test now pauses the others.
- **We first waited for a majority.** In 4 scaled seeds of 250 a bare majority then went stale, since one of it was restarting or had stopped its tally.
- **A round waited for reporters that spoke again.** If one saw no reason to tell what a holder thought wanted, that holder's round stood still for the 5 s
  in which a reporter may tell, and a heartbeat. Scaled seed 772 lifted late. In a round the holders now tell it after one wave (`ExcerptQueueTest`).
- We hoped to delete two more rules. A lift that is waiting still puts off `fresh`, since liars can top up clears just after the rounds.
  And a node that was cut off still waits 2 s, which is about its own news, and applies to small meshes too.

## What is left

- **While under 40% of the seats can tally, every node is stale,** also one that keeps up.
- Those who are through may lack an honest holder of some log. If liars at 20% all claim to be, that is at first one in 7,500 for a page that all 40 witnesses hold, and one in 100 for one that only 21 do (model).
  The block then comes when a holder has caught up.
- A round does not wait for a log whose bucket is empty, nor check that the pages which carried excerpts have reached this node. It has later pages of 40% of the seats by then.
