# Following logs

*Status: deleted design. Subject: gossip.*

## The problem

Every node needs every log's news once, in order, within tens of milliseconds, although any relay may
be dead, slow or lying, and a withheld page looks like silence. After a restart or a cut it needs the
last eleven minutes of every log.

The copy of all news on disk has since [been removed](evidence-lane.md).

## What was chosen

- **A subscription pushes only new pages.** A node follows each log at its cell's witness. The witness
  keeps a set of followers and no cursor. If a follower is congested it misses pages.
- **Every gap is closed one way: a pull,** "log R from page N", one request at a time per peer. A
  missed page, a withheld one, a cut and an empty disk are all the same case. A peer that claims a
  page it does not have wastes only its own turn.
- **Heads are swapped** with three private partners, in both directions. With pulls alone, a node that
  nobody had chosen (odds e^-3, 5%) could hold a page that never spread. Each head carries 8 bits of
  a salted hash, which is how forks are found; without the salt a forker could grind two pages that
  look alike.
- **Every node writes all the news it accepts to disk,** unsynced and rolling. So any node can serve
  any other, a restart replays locally without checking signatures, and a page that a liar showed to
  one honest node is never lost to the rest. The price is a disk write as large as the incoming
  stream.
- **A header carries the stamp of the page before it.** A node may therefore start in the middle of a
  log and know that it skipped no live news, without trusting the peer that served it.
- **The allowance is in the header** (`paidUntil`), so a node that starts mid-log judges a page exactly
  as one that followed from page 1. A page over the allowance is refused by all alike.

## Options

Weighed on paper, not built.

| option | why not |
|---|---|
| A cursor per follower and log, served from disk | 3,000 cursors for each of 75 followers, and a second path for gaps would still be needed when the witness lies. |
| Only witnesses keep news | A liar can keep its pages from its witnesses, and then what one honest node counted cannot reach a node that was away. |
| Spread both branches of a fork | A liar can show a different branch to each node, so the cost has no bound. Only the proof spreads, and the pool counts a proven forker as having said anything it could have. |
| A token bucket at each receiver | Receivers would disagree at its edge, and a liar could use that to be counted by some only. |

## What went wrong

The simulator's findings are in [bugs-found.md](bugs-found.md).
