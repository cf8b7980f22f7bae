# Trying the cures for blocks and floods

*Status: a check. Subject: blocks.*

A model that wrote none of the code tried to break [certified blocks](only-certificates-block.md) and [the quota](memory-sets-the-quota.md) on real processes, at `86165ee4`. It had five cores of a machine whose load was 30 to 150.

## A lower quota erased honest verdicts

A roster that lowered the quota cut each share at once. A seat that had used the old quota lost acknowledged verdicts at every node, all stayed `fresh`, and the block never came. `LowerQuotaTest` shows it on simulated time. A case of `FloodTest` had made its liar in just that way.

| option | outcome |
|---|---|
| Tell the honest by what their pages spend | Not built. A liar spends as little as an honest seat did before |
| Exempt all that is stamped before the last change of roster | Not built. Liars could fill the evidence after every change |
| Say `partial` whenever such a minute is dropped | Not built. Liars could keep the mesh stale for a life after every change |
| Say so for all that is from before the node's start | Not built. The same, after every restart |
| **Keep the higher share until the change is behind the horizon. A node that never knew that share says `partial`** | Built, as `EvidenceShares`. A conversion saves its time, and counts as such a change |

**Cost.** If all restart within a life of a change or an upgrade, a seat beyond its share keeps the mesh `stale` for the rest of that life. A liar can be that seat.
**Left.** A running node that misses a whole roster, whose quota was higher than those on both sides of it, drops without a mark.

## A real flood

Eleven seats had `evidence_mib=96`. Nine had the 135 MiB of heap that the error at a start proposes. Two ran a build whose author ignores the quota, and wrote 3 million one-off prefixes in 150 s.
Each of 16 new blocks reached all nine within 1.6 s. No sampled node was `partial` or `stale`, and 200 pairs of honest verdicts from before the flood made their blocks after it. The node that was measured took at most 280 MiB.
A liar's earlier vote was gone once it had written about 700,000, so it can erase a lie before that is scored, as its author said. That is not mended.

Not run: a flood of a whole life, of watches or of confirmations, or one beside the usual load.
The table in `docs/sizing.md` agrees with the code, but for figures that were rounded down. By arithmetic, each machine that it recommends has the room.

## The flags of a fresh node

| run | result |
|---|---|
| `record/restart-gives-old-until.py` | Held, in 62 fresh lists |
| `record/fresh-flags.py`, twice: restarts, a bare majority, a pause | In a million rows no certified `until` went back, no `block` lacked its certificate, and no fresh row lacked one for 10 s. The bare majority streamed its `local` in 0.1 s, and listed it in 4.3 s |
| The same, for a node that is fresh and then stale again | Not seen in 23 restarts. The first run did not wait long enough for seven more |
| `record/load.py --hostile`, seeds 3 and 4, for 200 and 150 s | No false or missing block, no early end, and no `until` that went back. In the first run a fault of the recorder kept the liar down from 80 s on |

A fresh list does have `certified: false` with no mark, from a quorum's fourth second until its certificate. That is now the rule, and two rules of `record/check.py` were changed to say so.
Enforcers and `repmesh feed` were not tried.

The checker's other flags were traced later, on new records of the same two commands at `cc1d6dde`. The first records were gone, so these are flags of the same kinds, and not the very same. None was a wrong answer.

| flag | cause |
|---|---|
| Ends were later than any honest verdict that it knew would give | The checker. The captured seat had accused too: `support` had a vote of 1.0 that no client posted. The record has no verdict of that seat, so the rule now skips hostile runs. The rule that an end follows a quorum still applies to `why`, and [now to lists too](reading-the-changed-tests-again.md) |
| Rows kept their `stale` mark with all in reach | [A small quorum of clears waits](../docs/limits.md). The one in the new record had clears of 25%, newer accusers of 17%, and a liar that skips pages, whose log could hide the rest |
| `/v1/reporters` gave a log a length beyond what was read of it | The checker. All 789 were of the captured seat, whose log the recorder never saves. The rule now leaves that seat out |
| In a ring of links with one liar, nodes gave 503s and said `stale` | [detours-run-out](bugs/detours-run-out.md). In a ring of 7, just W seats are within two links, so one liar among them stops the posts. The `stale` answers that were read were of single prefixes, as in the second row |

## Short of CPU

    ./repmesh bench outages-and-restart --nodes 16 --warmup 25 --seconds 150

All nodes shared two cores. A copy of the judge judged each recording twice, the second time with `Deliveries.countsFrom` giving the time of the 200.

| nodes | p99 of a post | fresh lists | wrong answers in them: from the sending, from the 200 | false, missing blocks: from the sending | from the 200 |
|--:|--:|--:|---|---|---|
| 16 | 62 s | 16 | 388, **0** | 5, 2 | 0, 0 |
| 20, seed 2, 180 s | 73 s | 19 | 0, 0 | 1, 0 | 0, 0 |

All 388 were in one list, and needed verdicts that had been sent but were not yet 10 s acknowledged. No promise covers those. [The two of the earlier run](outages-on-one-machine.md) cannot be judged again, but its posts took 27 s too.
Blocks were still late, and the driver gave up on one and on eight nodes. Most of the lists are from after the load.
