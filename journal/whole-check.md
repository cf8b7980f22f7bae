# The whole check, begun

A model that also changed the judges ran this while others still changed the code. So it is not the check after the last fix, and **most of it was not run**. The machine was full throughout.

## Simulator seeds

Of the 3,000 that were wanted, 700 ran in whole batches, and 18 of those failed.

| seeds | commit | failed |
|---|---|---|
| 940001 to 940200 | `497b4549` | 3 |
| 940201 to 940550 | `ea7106ed` | 14 |
| 940551 to 940700 | `d2eadfe0` | 1 |

| seeds | what they found |
|---|---|
| 940063, 940184 | [reweigh-unmarks-waiting-lift](bugs/reweigh-unmarks-waiting-lift.md) |
| 940162 | [lapsing-block-is-announced](bugs/lapsing-block-is-announced.md) |
| 940213 | In a cut, stale nodes show a block that needs a liar. The liar forks, and after the heal they end that block with no clear. Taken for stale-nodes-differ, which is open |
| 940351, and seed 54 at 11 seats | silent-seat-bars-takeover, which is open |
| 940206, 940253, 940294, 940314, 940390, 940398, 940412, 940470, 940493, 940495, 940507, 940517 | The same failure as 940351. Not traced, but 940294 has its silent liar and its new keys |
| 940585 | [idle-seats-hide-split-quorum](bugs/idle-seats-hide-split-quorum.md) |
| 25, outside these batches | [half-marked-page-bars-repaired](bugs/half-marked-page-bars-repaired.md) |
| 940751, in an unfinished batch | The simulator's own liar threw on a page that only restates verdicts. Fixed |

Since `d2eadfe0`, seeds with liars keep enough old keys to stay clear of silent-seat-bars-takeover. That is a narrower workload, and should go with the bug.
Letting a new key on its seat's disk answer for the old key is no cure: the old key's marks are not on that disk.

In idle-seats-hide-split-quorum any W seats do include one that holds the acknowledged page, as the design intends. But a heartbeat names only its own log, and half a quorum holds no watermark back.

## Real processes

`lab/promises/check.py` ran with seed 9401, on three cores or, at 20 nodes, six. Builds and other tests shared them.

| run | commit | result |
|---|---|---|
| `policy` | `497b4549` | passed |
| `default-hold`, `rollout`, `clocks` | just before `42d36e71` | passed |
| `thin-links` | the same | passed. At `497b4549` it was stopped, since [the checker never ended a read](stricter-judges.md#tests-that-had-failed-by-chance) |
| `squatted-page` | `ea7106ed` | passed, with a fix of the checker. It had failed once, since the checker read fewer entries than it had posted |
| `many-new-keys`, `unstored-head`, `clocks-and-a-start`, `stalls` | `ea7106ed` | passed |
| `large-retirement`, `stolen-after-a-cut`, `rotation`, `top-up` | `d2eadfe0` | passed |
| `hostile` | just before `42d36e71` | **failed**, with 20 nodes on three cores: 503s, lifts up to 100 s late at stale nodes, nodes that differed for 60 s, and one that was not repaired |
| `hostile` | `ea7106ed` | **failed**: 503s, nodes stale for up to 12 s, and one that was `partial` just after it was ready |
| `late-outcomes`, `top-up-restarts`, `roster` | `ea7106ed` | **failed**: 503s, and in two of them nodes that were stale too long |
| `expiry` | `d2eadfe0` | **failed**: 18 posts got 503 |
| `roster-with-nodes-away` | `ea7106ed` | **failed**: a new seat was ready, and then not `writable`, in the second in which it began to count. Its post got a 200 |
| the outages `five_of_seven`, `i3_dead_and_wiped` | just before `42d36e71`, `ea7106ed` | passed |
| the outage `v18_lift_missed` | `ea7106ed` | did not reach its case: 6 of 11 seats no longer acknowledge |
| the upgrade from `33831a28`, under load and with crashes | `497b4549` | passed |
| the same from `32a8cf83`, with no forker | `497b4549` | With five of seven up and one of those wiped, **nobody turned fresh**, as the changelog warns. With none wiped it passed |

Each failure of `check.py` came with the cores at least 97% busy, which fits short-of-cpu. None was traced further, or run on free cores. None lost an entry or made a false block.

The controls of the 161 scripts from `32a8cf83`, without those about load, ran once at `497b4549`. 160 held. That of retired-site-loses-entries did not reach its case, since 6 of 11 seats no longer acknowledge.
`bench carrier-day --seed 2` gave the manual's shares again, and blocked no benign prefix.

## Not run

The other seeds, every scenario and outage that is not named here, `large`, and `scripts/planted check`. Of `scripts/planted simulate` only the plants that were added or changed ran.
