# The rig: one real node in a mesh of any size

    ./repmesh bench rig --nodes 3000 --seconds 900 --json

One node runs as its own process, with the usual JVM flags, sockets, TLS and disk. Every other seat
is simulated inside the benchmark. The node cannot tell: it gets its full share of every kind of
work, in the real formats and with real signatures.

**The rig times one node.** Its `p99_ms` runs from when the deciding verdict was due to when this
node's event stream shows the block. The last of 3,000 nodes is later than a usual one, so this is
a lower bound of the time to block everywhere. What the rig measures well is cost.

Traffic, checks and figures are those of the [other benchmarks](../../docs/benchmark.md). At the target the
simulation takes up to seven cores and up to 20 GiB, and judging takes some minutes after a run of 15. It
needs a socket for each seat, and another for each link (`ulimit -n` of three times `--nodes`).

## Results

These are the first core's. The second's are [in the journal](../second-core.md).

All at `91620d6` unless stated, one run each, on 8-core AMD EPYC VMs with 32 GiB. A signature takes 28 µs there when
the host is idle, and took up to 41 in these runs. Traffic is with peers, in the worst minute. The rig takes up to 6 of
the 8 cores. In rows marked † it was not quite prompt (`kept_up` false), which adds to the times.

**At 3,000 seats memory is met by a hair, the time in one run of two, and CPU and traffic are missed.**

### Long runs

`./repmesh bench rig --nodes 3000`, with the options below. *Usual* is the median of the p99s of each ten seconds.

| options | p50, p99, max ms | usual p99 | cores | MiB | Mbit/s in, out | promises |
|---|---|---|---|---|---|---|
| *the target* | p99 1,000 | | 0.5 | 512 | 10, 10 | |
| `--seconds 900 --seed 2` | 504, **790**, 2,372 | 622 | 0.83 | 511 | 28, 30 | kept |
| `--seconds 900`, on the slowest VM † | 526, 2,097, 3,904 | 644 | 0.94 | 509 | 30, 30 | kept |
| the same on `edd62c9`, before [patience](../patience.md) † | 535, 1,330, 3,311 | 798 | 0.83 | 555 | 28, 29 | kept |
| `--seconds 720 --zipf 0.7` † | 520, 1,548, 3,218 | 648 | 1.03 | 518 | 28, 27 | kept |
| `--seconds 720 --flood 1000 --keep-warm` † | 553, 4,746, 7,113 | 754 | 1.06 | 554 | 51, 50 | kept |
| `--warmup 30 --seconds 900 --wipe-at 630 --traffic steady`, on `f94b64f` | 538, 1,806, 3,347 | | 1.19 | 635 | 129, 30 | kept, but too slow; see below |

A node has little time to spare at this size, so a run's p99 is set by a few stalls, of the node, the rig or their host.
Under the flood the node was 2 to 7 s late from the tenth minute on. `0c2cc21`, on faster VMs, had a p99 of 845 and 847 ms,
1,180 at Zipf 0.7 and 1,306 under the flood. Whether the smaller pool has a part in those last two was not separated from the VMs.

From the first run:

- Memory: 391 MiB after the warm-up, 450 at 8 minutes, 490 at 12, 504 at 15. It has nearly levelled off.
- `support` was within 2 points for 99.5% of prefixes. By traffic it was 77%, and 100% of those that
  were not blocked.
- Acknowledgements took 1,049 ms at p99. The vault grows by 12 to 14 GiB a day, and 5.7 GiB more roll.
- 4,500 pages and 274,000 items a second. Signatures alone would take 0.13 core on an idle machine.
  News is 10.1 Mbit/s and headers 3.9, where the least evidence for those blocks would be 1.9.

**A wiped node is too slow at this size.** It said `fresh` 152 s after the kill, against a target of 120, so
the run fails. No block or lift was late, missing or false, and 99% of the blocks that it had missed showed within
0.2 s of that. The pages that it witnesses reached its cell after 1.0 s at p99, instead of 0.1. The rig itself
was up to 1.8 s behind at p99. See [catching up](../catching-up.md#wrong-answers-and-settling).

**Three times the rate.** At 1,000 seats, `--rate 450`, the node kept up and kept every promise: p99 574 ms,
0.55 core. Starved of CPU for 45 s, it said `stale`, then 429, lost nothing, and was `fresh` within 16 s of the end.
At 3,000 it said `stale` and 429 and stayed within 550 MiB. But the rig cannot keep up that load, so recovery
there is not measured. See [the journal](../overload.md#slowing-the-sensors).

### Growth

    for n in 100 300 1000 2000 3000; do
      ./repmesh bench rig --nodes $n --seconds 120 --warmup 60 --json > $n.json
    done
    ./repmesh bench plot *.json --out docs/plots/rig-growth.png

![Time to block and cost against nodes](plots/rig-growth.png)

| nodes | p50, ms | p99, ms | cores | MiB | Mbit/s in, out | pages/s |
|---|---|---|---|---|---|---|
| 100 | 88 | 138 | 0.22 | 283 | 2.7, 2.9 | 580 |
| 300 | 87 | 130 | 0.28 | 314 | 5.8, 7.4 | 1,700 |
| 1,000 | 275 | 348 | 0.43 | 339 | 9.5, 9.7 | 2,500 |
| 2,000 | 402 | 519 | 0.54 | 370 | 15, 14 | 3,500 |
| 3,000 † | 491 | 695 | 0.71 | 408 | 21, 21 | 4,500 |

Every promise was kept. These runs end before the pool is full. On `0c2cc21`, held to one core (`--pin`) for as long,
a node followed 3,000 seats with a p99 of 1,531 ms †. At 4,000 it was 8.1 s, and 7 blocks took over 10 s †.

### What 30,000 nodes would take

Extrapolated from the first run, at 150 verdicts/s a node and a page every 667 ms:

| for each node | 3,000 | 30,000 |
|---|---|---|
| pages a second, and cores for their seals | 4,500; 0.13 to 0.24 | 45,000; 1.3 to 2.4 |
| news and headers, Mbit/s | 14 | 140 |
| the pool, cores | 0.15 to 0.3 | 1.5 to 3 |
| rolling disk | 5 GiB | 50 GiB |
| confirmers' opinions, 2 bytes for each pair of seats | 18 MB | 1.8 GB |
| links within a cell, with 40 cells | 75 | 750 |

So it would take 6 to 8 cores, with seals and the pool spread over threads, a sparse table of opinions,
and a third hop or more cells. Ten meshes of 3,000 would cost each node a tenth of that.

## Options

Besides `--nodes` (32 or more), `--seconds`, `--warmup`, `--seed`, `--rate`, `--zipf`, `--liars`:

| option | effect |
|---|---|
| `--traffic SCENARIO` | `burst` unless given. In `crash-at-peak`, the largest simulated site dies for 15 s. Its witnesses pass on what it left untold, in real excerpts, but each only once and with no limit for one log |
| `--flood R` | each colluder also accuses R prefixes a second that nobody names again |
| `--keep-warm` | all colluders repeat the accusations of one usual honest sensor |
| `--relay-delay MS`, `--withhold` | colluders pass on, show and serve others' pages late, or never |
| `--wipe-at S` | the node is killed S seconds into the timed part, loses its disk, and starts again 1 s later |
| `--restart-at S` | the same, but it keeps its disk |
| `--throttle-at S` | from then, for `--throttle-for` seconds (60), the node gets `--throttle-to` of a core (0.05). Signals stop it for the rest of each 100 ms, as a cgroup's quota would. This is no outage: every block and lift is still owed within 10 s |
| `--pin CORE` | all the node's threads share that core (until a wipe) |
| `--console` | the node has [a console](../console.md) open |
| `--jvm-flag FLAG` | for the node, such as `-XX:StartFlightRecording=filename=/tmp/node.jfr` |

## What the node meets

| work | from whom |
|---|---|
| its own sensor's verdicts and confirmations, over HTTP | the benchmark's driver, as for any node |
| drafts and seals of its own log | one witness in each cell, answering after the round trip and 4 ms |
| witnessing, with syncs, and spot checks | the authors whose witness it is by the roster |
| relaying | every cellmate follows those logs through it |
| following all other logs | whoever it asks, each on its own link, bundling with the core's own class |
| swapping heads | the partners it chooses, and three at a time who choose it |
| probes, and polls of heads and credibility | its own sample, and 128 seats that ask it as often as a node does |
| the decision lane | its own members, and as many seats that read its changes once a second. Every 100 s one of those starts from cursor 0 |
| pulls | the last 12 s of a log from any seat; older pages only from its witnesses and its author |
| fetches, the end of its log | any seat that it asks |

The node is the honest seat whose cell and rate are nearest to the mean. A busier sensor or a larger
cell costs more.

Each simulated seat has the real sending policy and keeps to the real allowance. They all read one
real decision engine with its credibility, which hears each page as late as a usual node does. Honest seats answer the lane
from it, and all send any notice that it calls for. Colluders answer that nothing is new, and that they are current. A seat closes a silent link when a real one would. Sites are 10 to
30 ms apart, there and back. A page is sealed when cells with most of the seats could have answered
its draft, and any seat knows it one hop and one bundle later.

## What it does not model

- **Slow peers.** Simulated seats never pause, queue or wait for a disk. Real ones do, at every hop.
- **Differing views.** With one engine, all seats find a prefix quiet or urgent at the same moment,
  and none is ever left behind at the edge of the threshold.  Their lane is never wrong, only as late as that engine.
  They use nothing of what the node answers, and do not look at the lone decisions that it shows.
- **Cellmates that miss each other.** The simulated members of a cell share one real tally, which hears each on its next
  beat. The real node hears and asks its cellmates over its links. With `--flood` or `--keep-warm`, colluders tell their cold verdicts too.
- **The wide-area network.** There is delay, but no loss, no limit on bandwidth, and the handshake
  is not delayed. Loopback packets are large, so a real network adds a few percent of headers.
- **Keeping.** The node sends its pages to its private keepers, but is nobody's keeper.
- **Others catching up.** Nobody pulls pages from the node, or reads its lane in a hurry.
- **Guests, forks and roster changes.** Colluders lie in their logs, their relaying and the lane, no more. Their summaries are true.
- **Retries by simulated sensors.** An entry that meets a dead seat or a spent allowance is dropped,
  counted in `peers_refused`, and left out of the reference.

## Figures that only the rig has

| key | meaning |
|---|---|
| `pages_per_s`, `items_per_s` | what the simulated seats sealed, and told |
| `relay_p99_ms` | from the seal of a page that the node witnesses until a cellmate has it |
| `support` | 4 s after the load (or, if the node was killed or throttled, once its evidence is whole), the share of 1,000 prefixes whose `support` is within 2 points of the exact figure, by the node's own weights. `uniform` draws from the prefixes with a live accusation, `by_traffic` from the accusations. Reporters hold back what a blocked prefix does not need, so busy ones show too little by design; `by_traffic_unblocked` leaves the blocked ones out |
| `series` | resident memory and cores, step by step |
| `disk` | how fast the vault grows, which is kept for good, and the size of the rest. The vault grows in steps of 16 MiB of journal, so this needs a long run |
| `floor` | `signature_cores`: pages a second times one verification, timed here before the run. `header_mbit` and `news_mbit`: one copy of every page. `least_news_mbit`: just enough verdicts for each block, at the same size |
| `wiped_to_fresh_s`, `restarted_to_fresh_s` | from the kill. Over 15 s fails the run. So does a list of blocks that is out of date when the node first says `fresh` (`wrong_when_fresh`) |
| `throttle` | the delays of the `blocks` and `lifts` that were decided meanwhile, and `after`; the `cores` that the node really had; and `recovered_s`, from the end until it is fresh, has its evidence whole and can write |
| `messages` | frames a second and Mbit/s, `in` and `out`, by kind of message, without TLS and TCP |
| `node_per_s` | the node's own counters, as rates. They explain a result. Like `disk`, they are left out after a wipe |
| `rig` | how late the simulation's own threads ran |

`mbit_in` and `mbit_out` include the API, on which the benchmark posts verdicts and reads all
reporters every 5 s. `peer_mbit_in` and `peer_mbit_out` leave it out.

A node whose evidence is partial blocks by its peers' tally, and the weights that it shows stand still. So after a kill or a throttle, and until the node is well again, the reference also goes by the simulated seats' weights.

The rig's lateness counts against the node. `rig.kept_up` is false if, at p99, authors and wire
together were over 50 ms late or the shared pool over 200 ms. At 2 s the run fails, since the node
did not get the load that was asked for.
