# A first check after run keys, congestion control and retention

*Status: a check. Subject: the whole design.*

## The problem

Signatures, the pace of pages and claims, relays, the evidence's files and the policy had all changed since [the last check](whole-check.md).
A model that wrote none of the product ran this one, in 35 minutes on eight cores. It read the judge's rules for logs and decisions before it trusted them.

## The result

**No run lost or altered an entry, or gave a wrong answer.** Three of four runs of `check.py` broke a promise of availability, and one upgrade failed before it passed under easier terms.
**This is a small part of the check:** see [what was not run](#not-run). Most runs were of `efc00375`, and the last of `11165171`. The core has changed since.

The cores were shared with a test suite and with this check's other runs, and were nearly always full. So no run here shows what a mesh does with cores to spare.

## The records

All have the seed 2711. The second run of each was made to tell starvation from a fault. It is of a later commit, and its faults fall differently, so it does not undo the first.

| commit | run | cores busy, median | entries read back | due blocks and lifts, at each node | broken |
|---|---|---|---|---|---|
| `efc00375` | `check.py mixed --nodes 16 --seconds 200 --power-cuts 1 --reboots 0.5` | 97% | 60,126 | 1,785 | **`available` 22, `returns` 1** |
| `11165171` | the same | 95% | 65,276 | 1,709 | none |
| `efc00375` | `check.py hostile --nodes 12` | 99% | 28,156 | 865 | **`available` 21, `ready_is_safe` 1** |
| `47dc6068` | the same | 78% | 30,289 | 722 | **`available` 1** |
| `efc00375` | `./repmesh check --nodes 12 --liars 2 --seconds 180 --rate 50` | not recorded | 89,510 acknowledged | | none of its 18 rules |

The faults were kills, power cuts, pauses, cuts, wipes, old disks, starvation and hostile peers. In `check.py` the slowest block reached a connected node 4.2 s after its acknowledgement.

## What failed

| | what | state |
|---|---|---|
| 503s | 43 of 5,665 posts at connected nodes in the two runs of `efc00375`, and 1 of 8,492 in the later two. The cores were 97% to 100% busy at each of the 11 that the reports show. The last came 2 s after a kill, with two hostile seats of 12 | **Not traced.** They fit [short-of-cpu](bugs/short-of-cpu.md) and [a second path](two-ways-to-acknowledge.md#what-it-costs) that is too slow |
| `stale` | A connected node, for 1.3 s, with three seats dead and two others just restarted. The checker itself was 0.85 s late | not traced |
| ready, then 503 | One first post at a restarted node, on full cores | fits [the known issue](bugs/ready-then-503.md) |
| the upgrade from `237feffb` | With five of seven seats up and one of those wiped, nobody was `fresh` in nearly three minutes. Version 6 has no last seal, so the wiped seat is not ready, and the roster waited. The nodes said so. The sixth seat was then started from outside the script, and all turned `fresh` | The guide forbids that wipe. [The testing page](../docs/testing.md#upgrades) now gives this release an empty `--late`, as it does `32a8cf83`. **That is an easier case** |
| the same run, later | `repmesh recover` at the wiped seat exited 1, and asked to be run once more | The script now does so. The second run must succeed |
| `scripts/planted` | `count-forked-signers` and `fresh-without-the-claims` no longer applied | ported, and both are caught on their old seeds |

## Upgrades

`scripts/upgrade` to `efc00375`, with seven seats and a guest, stopped under load. One seat is wiped, one is gone, and three are killed during their first start. Each kept its 2,003 blocks, weights, retries and proofs.

| from | options | `fresh` after, s | entries read alike |
|---|---|---|---|
| `44783acd` | `--no-fork --restate`; `--refused-by` | 15.1 | 84,103 |
| `32a8cf83` | `--no-fork`; an empty `--late` | 29.4 | 82,443 |
| `33831a28` | `--kill` | 24.5 | 97,968 |
| `651dea09` | | 19.7 | 120,648 |
| `237feffb`, a second recording | `--kill`; an empty `--late` | 24.7 | 146,855 |

## What no black-box check asked

[The list of promises](../docs/promise-list.md) gains items 68 to 71: expiry, run keys, liars who ask for a long gap, and outliers.

`lab/cases/logs/interventions-under-faults.py` is new. It publishes and ends a promotion and a pause, and lifts blocks, while of 11 nodes one is dead, one wiped, one rolled back and one cut off. All crash in between.
None of 38,471 answers on `efc00375` was wrong, nor of 34,006 on `47dc6068`. It judges only answers that are not marked `stale`.
Its first run exited 2 by a mistake of mine: it wanted a state from three nodes that are away while that state lasts. Its control was not run, and no bug was planted for it.

## The rest

| run | result |
|---|---|
| the cases `retention`, `unsaved-claims-void-history` and `retirement-with-a-stolen-key`, on `efc00375` | held |
| simulator seeds from 2711001 on `efc00375`, and from 2711201 with `--nodes 7` on `11165171` | 9 and 36 had ended when the sweeps were stopped. None of those failed |
| `scripts/planted simulate` | 5 of 47 were run, and all caught. All 47 apply |
| `check.py plant`, on the last record of `mixed` | stopped after three plants, which were caught |

## Not run

- The suite of `check.py`, but for `mixed` and `hostile`: so no change of roster, expiry of blocks or slow links. None of its directed, operator's, theft or feature scenarios.
- `./repmesh check --nodes 50 --liars 7 --seconds 1800`, or any mesh of over 16 nodes. The gap of 400 ms between pages begins at 100 seats, so no real node here used it.
- The other 319 of `lab/cases`, and all controls. Two of them had begun, and were stopped to free their cores.
- Nearly all of 1,500 new seeds, 42 plants, and `scripts/planted check`.
- Upgrades with an archive or over 7 seats, and `scripts/rolling-upgrade`.
- The README's commands on a clean clone, and the package.

## For the next check

On two shared cores a case took five minutes, and on three a random seed took 25 s. Too many runs at once also made every 503 ambiguous. Give the records their cores alone, and run them first.
