# The lab in detail

Detail that [the manual](../../docs/README.md) leaves out, as it stood at `95dbc3a7`. [Why it is here.](../the-manual.md)

## The number that matters

**Time to block everywhere** runs from the moment the deciding verdict was *due* to the moment the
driver reads the block on the event stream of the last connected honest node. The deciding verdict
is the one that takes the reference's support to 21%.

- The load is an open loop. A verdict is sent when it is due, whatever the answers so far, in
  batches of 5 ms. Batching, retries, a 429 and the driver's own lateness all count against the mesh.
- Every block that is decided in the timed seconds is timed, whatever kind of prefix it is.
- A missing block takes forever. JSON has no infinity, so it is written `1e999`.
- A node may block from 20%, so a block can be everywhere before its deciding verdict. It counts as
  0, and in `early_blocks`.
- At least 1,000 blocks are timed, and at least a quarter are **slow**. Those climb to 19.5% over 10
  to 30 s, rest for 2 s or more, and step to 21.5% in one instant. No node may block them early, and
  no later verdict comes to help. They are also reported by themselves.
- `by_10_s` has the same times for each ten seconds of the run, which shows what a tail came from.
- The warm-up (`--warmup`) lasts a second for each node, from 20 to 100 s. Its last 20 s are at the full
  rate, and the load climbs before them, so `--warmup 20` meets a cold mesh with all of it. Its blocks must not be missing or false, but their times are only
  reported, under `untimed`. The load goes on for 2 s after the timed seconds.

## The traffic

`--seed` decides all of it. The mesh has about √N uneven sites, 40 at most. Seats post 150 verdicts/s
on average (`--rate`), the busiest about four times that. 10% of them collude (`--liars`), and there
is one fresh identity for five liars (`--sybils`). Prefixes are 70% IPv4 /24, 20% /32 and 10% IPv6 /64.

| tag | truth | what happens |
|---|---|---|
| `background` | attacker | Zipf 1.0 (`--zipf`) over 2 million prefixes, with repeats. It fills the rate. Liars report it too. |
| `slow` | attacker | 30 a second, as above. |
| `wide` | attacker | 22 a second, seen by a third to all of the honest. They cross in 0.1 to 3 s. One in ten is confirmed later. |
| `whitewashed` | attacker | One in ten of the wide ones: all liars clear it and confirm it benign. |
| `lifted` | attacker | One in 2 s: blocked, and cleared by 60% of the honest 15 s later. |
| `burst` | attacker | See the scenarios. |
| `smeared` | benign | 2 a second: all liars accuse it and confirm that. Half are then confirmed benign. |
| `mistaken` | benign | One in 2 s: about 3% of the honest accuse it, and it is confirmed benign. |
| `noise` | benign | 1% of the background, at low confidence. |

| scenario | adds |
|---|---|
| `steady` | nothing |
| `burst` | 400,000 new prefixes in 60 s, which take two thirds of the rate. A mesh under 100 nodes has too few verdicts to name them all, and gets 4,000 a node. None passes 15% support: this is load to survive, while the attacks above go on. |
| `all-cross` | A burst in which every prefix reaches the threshold, a quarter of them slowly. By default it has as many as two thirds of the rate allow. `--prefixes` asks for more, and raises the rate. |
| `crash-at-peak` | A burst, in the middle of which the largest site with at most a quarter of the seats is killed for 15 s. |
| `outages` | A burst, six minutes before the end. In its middle that site loses power for 15 s. From 90 s later, whole sites with 30% of the seats are cut off for a minute. 30 s after that, one disk in 50 is wiped. A shorter run shrinks these times. It needs root. |
| `outages-and-restart` | The same, and a minute after the wipe every node is killed for 5 s. |
| `hot-prefix` | For 60 s two thirds of the rate, from all seats, accuse one prefix, tagged `hot`. Compare the other blocks with `steady`. |

A run of under a minute has a shorter burst, and packs its 1,000 blocks closer, which can raise the
rate. `verdicts_per_s` says what was really acknowledged.

## The reference

The right answers come from a plain calculation that shares no code with `core`. Seen from outside,
neither the weights that a node used nor the fate of an unanswered request is exact, so it keeps two
tallies.

| | a block is **owed** at 21% of | a block is **false** under 20% of |
|---|---|---|
| verdicts | those acknowledged | all that were sent, unless refused for certain |
| weight of a seat | the lowest that a polled honest node showed, up to 15 s later; but 0.98 at least for an honest seat | the highest that one showed, from 30 s before |
| life of a verdict | 10 s short | 10 s long |

So a mesh that wrongly sinks honest seats still owes their blocks, and one that says it has sunk a
liar may not count it. Clears and benign confirmations are tallied in the same two ways, and the
newer quorum wins. Between the two tallies either answer is right, but the nodes must end up agreeing.

A run fails on any of these:

| figure | meaning |
|---|---|
| `missing_blocks` | owed, and some honest node never showed it. The driver watches until 11 s after the last acknowledgement. |
| `late_blocks` | over 10 s |
| `false_blocks` | shown by any honest node before 20% was possible, or again after a lift |
| `false_lifts`, `late_lifts` | lifted without a quorum of clears; not lifted within 10 s of one |
| `wrong_when_fresh` | a node that had been out said `fresh`, and its list of blocks at that moment lacked a block or a lift over 10 s old |
| `disagreements` | in between, and blocked on only some nodes at the end |
| `unacknowledged` | honest entries that were still not acknowledged 30 s after the load |

It also fails if a node's `/v1/blocks` differs from its events at the end, if an honest node is held
to have forked, if a log's length shows an entry lost or logged twice, or if one of up to 300 sampled
requests is not in the log as posted, read through another node and from three disks. `broken` lists
all failures in words.

Against the truth, which the nodes never see, it reports `attackers_blocked_share` (of those accused
at least once; most are seen by too few sensors to be blocked) and `benign_blocked`.
`enforced_*` times the same blocks until every node enforces them, as `block` or as `local`. No promise is judged by it.
`first_sighting_*` is the wait from the first accusation to the block everywhere. `tags` has all of
these for each tag.

### Faults

A node is out from the moment it is struck until it says `fresh` again, and for at least 5 s after a
cut or a pause ends. With no majority left, all are out. A node that was out owes its blocks within
10 s of its return, and a verdict that was due at it counts from then. Those waits are checked, and
reported under `after_outage` instead of in the percentiles.

A node that is cut off is asked every 10 s: a list that it calls fresh is judged, and after 30 s it must be stale.
The last request that a node acknowledged before each failure is read back, through that node too.
In the two `outages` scenarios, and in replays on the third core, a lift's 10 s begin only when it may wait no longer.

| in the report | tells |
|---|---|
| `by_fault` | the seconds from each fault's end until its nodes were all fresh, and the blocks of the ten seconds around its start |
| `course` | for each ten seconds: a node's mean cost, how many were not fresh, and the breaches |
| `sites_mbit` | the traffic of one direction between two sites, of all that leaves a site, and in all |

## How cost is measured

`cores`, `rss_mib`, `mbit_in`, `mbit_out`, `segments_per_s` and `disk_write_mb_s` are for the **worst node**, and `mean`
has the mean. They come from the kernel, every 5 s: CPU time, peak resident memory, each TCP socket's bytes plus
52 for each segment, the segments that it sent (bare acknowledgements too), and the process's `write_bytes`, which is 0 on a
file system in memory. Rates are for a node's worst 60 s after the warm-up. Traffic includes the API,
which `peer_mbit_*` leaves out. A socket that closes loses up to its last 5 s.

`ack_p99_ms` runs from when a verdict was due to its 200. `driver` has the driver's own lateness,
batching included, and its cores. On a full machine the driver would get no more time than one node,
so it lowers the priority of the nodes. Other work on the machine then goes before them too: keep it idle.

## Over many hosts

Each host runs one driver, which loads and watches only that host's nodes. Give all the same options.

    W="outages --nodes 1000 --seconds 720"
    ./repmesh bench plan $W --cluster mesh --hosts a,b,c --selfish       # copy mesh/ to each host

    scripts/watch-host mesh >a.metrics &                                 # on each host
    ./repmesh bench drive $W --cluster mesh --host a --start 1800000000 --start-nodes 45 --out a.part

    ./repmesh bench merge a.part b.part c.part --json                    # anywhere

`plan` gives the sites that a fault cuts off hosts of their own, since a cut is a firewall rule between hosts.
With `--selfish`, half the liars' nodes drop what they should pass on or serve, and the others delay it by 0.9 s.
On one machine, `bench --tricks` has more kinds of hostile node.

`--start` is a Unix time. `--start-nodes` starts the nodes so many seconds before it, and the report then has `started_to_fresh_s`.
The drivers watch for at least 41 s after the load. A mesh serves one run, and keeps running until `cluster down`.
`watch-host` records the metrics that a failed run is traced by. For profiles, give `plan` a profiler's `--jvm-flag`.

The driver on the first node's host keeps the time. The others ask it over UDP (port 7399) just before
the start and again at the end, and take the fastest of 20 round trips. `clocks.error_ms` bounds how
far any two drivers were apart, drift included; the times are good to within that. A host that gets
no answer goes by its wall clock and is counted in `hosts_not_compared`. Each driver looks for three copies of 8 requests.

`merge` makes the traffic again from the seed, and refuses to judge unless every host's part is there.
At 3,000 nodes, allow it a quarter of an hour and 16 GiB of heap.

## Replaying a trace

./repmesh trace steady t --nodes 16
    ./repmesh cluster up mesh --sensors t/sensors.csv
    ./repmesh replay t --cluster mesh --json

A trace is a folder of CSV files with header rows. Times are milliseconds from its start.

| file | columns |
|---|---|
| `sensors.csv` | `sensor,site,role`: numbers from 0; `role` is `honest`, `sybil`, or any other word for a liar |
| `events/<sensor>.csv` | `at_ms,kind,prefix,category,confidence`: `kind` is `attack`, `clear`, `confirm-attack` or `confirm-benign` |
| `truth.csv` | `prefix,truth,from_ms,until_ms,tag`: `truth` is `attacker` or `benign`. A prefix that was ever an attacker counts as one. |
| `faults.csv` | `at_ms,action,targets,duration_ms`: `kill`, `power-off`, `pause`, `cut`, `wipe` or `restore-old-disk`; targets are sensors or `site:N`, between spaces |

The targets of a `cut` reach only each other, which takes root. A `power-off` is a cut, a kill and a start as after a boot: writes that were not synced survive it. An old disk is the one from just before
the trace. A sybil joins at its first event as a liar's guest, or is refused and stays silent.

The judge is the benchmark's, with these differences, since a trace can hold anything:

- There is no warm-up, and no least number of blocks. The rules are those of the cluster's config.
- Prefixes that are not in the trace, were blocked before it, or are on the allowlist are ignored. If a promise
  seems broken, so are those of which the logs hold entries that the trace lacks, such as an earlier replay's
  (`posted_on_by_others`). What was found with them stays in `broken_with_those`, and the run fails if they are
  most of the prefixes. An entry that a node logged twice looks like another's. For a full judgement, use a new cluster.
- A verdict that got a 429 counts from its acknowledgement. One never acknowledged is only reported.
- The floor under an honest seat's weight drops by five times its error rate against the truth.

## The rig's options

Besides `--nodes` (32 or more), `--seconds`, `--warmup`, `--seed`, `--rate`, `--zipf`, `--liars`:

| option | effect |
|---|---|
| `--traffic SCENARIO` | `burst` unless given. In `crash-at-peak`, the largest simulated site dies for 15 s.  |
| `--flood R` | each colluder also accuses R prefixes a second that nobody names again |
| `--keep-warm` | all colluders repeat the accusations of one usual honest sensor |
| `--relay-delay MS`, `--withhold` | colluders pass on, show and serve others' pages late, or never |
| `--wipe-at S` | the node is killed S seconds into the timed part, loses its disk, and starts again 1 s later |
| `--restart-at S` | the same, but it keeps its disk |
| `--throttle-at S` | from then, for `--throttle-for` seconds (60), the node gets `--throttle-to` of a core (0.05). It is pinned to one core meanwhile, and signals stop it for the rest of each 100 ms, as a cgroup's quota would. This is no outage: every block and lift is still owed within 10 s |
| `--pin CORE` | all the node's threads share that core (until a wipe) |
| `--console` | the node has a console open |
| `--jvm-flag FLAG` | for the node, such as `-XX:StartFlightRecording=filename=/tmp/node.jfr` |

## What the node meets

The node is the honest seat whose cell and rate are nearest to the mean. A busier sensor or a larger
cell costs more. Sites are 10 to 30 ms apart, there and back. A block is timed until it is certified.

| work | from whom |
|---|---|
| every page, heartbeat, claim and checkpoint | the witnesses of its cell, in bundles at the real pace. Each seat signs its own |
| storing, receipts and relaying | the authors whose witness it is, and 18 whose keeper it is |
| receipts for its own pages | any seat that it asks, after the round trip and 4 ms |
| being swept, and probed for the time | six seats that have drawn it and those that it drew; 64 seats |
| offers, pulls, refills, claims, certificates, proofs, marks, the roster's proof, the end of its log | any seat that it asks |

The simulated seats share one real core, which hears each message as late as a usual node does. They sign its votes, make its
claims and checkpoints in their turns, and give its answers. Colluders vote like the rest, and waste their turns.
That core has one thread, and one that files its pages. When it falls behind, no certificate is on time: see `rig.view_late_p99_ms` before blaming the node.

## What the rig does not model

- **Slow peers.** Simulated seats never pause, queue or wait for a disk. Real ones do, at every hop.
- **The wide-area network.** There is delay, but no loss and no limit on bandwidth. Loopback packets are large, so a real network adds a few percent of headers.
- **Guests, forks and roster changes.**
- **Retries by simulated sensors.** An entry that meets a dead seat or a spent allowance is dropped, counted in `peers_refused`, and left out of the reference.
- **Differing views.** All seats endorse the same findings at the same moment, so heartbeats are shorter than a real mesh's.
- **Who holds what.** Any seat that is asked has the last 13 minutes of every log.
- **Others catching up.** Nobody pulls from the node. A simulated seat that was killed asks only for the time when it is back.

## Figures that only the rig has

| key | meaning |
|---|---|
| `pages_per_s`, `items_per_s` | what the simulated seats signed |
| `relay_p99_ms` | from the signing of a page that the node witnesses until a cellmate has it |
| `support` | 4 s after the load (or, if the node was killed or throttled, once its evidence is whole), the share of 1,000 prefixes whose `support` is within 2 points of the exact figure, by the node's own weights. `uniform` draws from the prefixes with a live accusation, `by_traffic` from the accusations.  `by_traffic_unblocked` leaves the blocked ones out |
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

A node whose evidence is partial blocks by certificates, and the weights that it shows stand still. So after a kill or a throttle, and until the node is well again, the reference also goes by the simulated seats' weights.

The rig's lateness counts against the node. `rig.kept_up` is false if, at p99, authors and wire
together were over 50 ms late or the shared pool over 200 ms. At 2 s the run fails, since the node
did not get the load that was asked for.

## The checker on a mesh that you run

./repmesh check watch DIR --seconds 60
    ./repmesh check load DIR --seconds 240 --patience 10 --may-lose 1

Both need only `DIR/cluster.json`.

`watch` posts nothing, so it is safe on a live mesh. It finds nodes that disagree on a block, forked
reporters, nodes that are not fresh at the end, and sampled entries that differ between nodes or are
on fewer than 3 disks.

`load` is for a test mesh, since its verdicts stay in the logs.
You cut the power, destroy machines or set clocks while it runs, and start the nodes again.
It cannot know who is cut off, and promise 4 lets a node say fresh for 30 s of a cut, so it allows 45 s where
the promises say 10. If you will neither cut nor pause, give `--patience 10`. Give `--life` and
`--hold` if the mesh's differ from the defaults.

## What the checker does

**Load.** Each node gets four requests a second, open loop. A request is retried under its key until
it is acknowledged, and acknowledged ones of any age are posted again. Each begins with a marker by
which it can be found in the log. All prefixes are from ranges that are never routed.

**Stories.** Every 2 s come prefixes on which the history has every honest vote: an attack, which is
then confirmed, cleared, or cleared to a hair short of a quorum; one at exactly 21%; a smear; a near
miss at 0.01 of a seat under the threshold, said twice; and one between 19.8% and 21.2% that rests on
reporters whose weights are moving. A few *careless* sensors err now and then to keep them moving.

**Faults**, about one every 10 s, overlapping: kill, pause, cut (a node, whole sites, either direction),
a start while cut off, a roll-back to an older disk, a wipe. Cuts and pauses last up to 60 s. Harmed
nodes and liars together stay within 40% of the seats, and one node at a time loses its disk. The
liars are hostile processes, each with four tricks, and also lie through the API.

**Looks.** Each honest node is asked for its blocks and status every second, and its opinion of the
reporters every 4 s. About once a second, every disk is asked for an entry that was just acknowledged.

**Audit.** After the faults, every honest log is read in full through another node, and samples of it
from every disk.

## How the checker judges

A prefix **may** be blocked once the honest votes *sent*, at full weight and with every liar for it,
reach 20%. It **must** be blocked 10 s after the honest votes *acknowledged*, at the least weight that
any node gave them, reach 21%. In between, nodes must only agree.

A node counts as connected when no fault is on it and it says fresh. After a start, or a cut or pause
of over 30 s, its first fresh answer must already be right. After a shorter one it has 10 s. A start
has no promised time, and gets 60 s.

The report says how often each promise was put to the test, so that a run which proves nothing shows
as `untested`. Each violation comes with the machine's load average: a starved machine breaks the
promises that have a time in them.

## Two drills

./repmesh check --nodes 5 --faults tails
    ./repmesh check --nodes 5 --faults blackouts

`tails` lets a node sign a page that only one other hears of, wipes it, and keeps that other away until
it has written again. It takes five nodes or more.

`blackouts` puts each node's data on an ext4 image, so it needs `mkfs.ext4` and the right to mount. The
moment a request is acknowledged, all nodes are killed and left with only what had reached their
images. All but the author start again, and must show the request.

## What the checker cannot see

- A killed process keeps its page cache, so a missing fsync shows only in `blackouts`, under a real
  loss of power (`check load`), or in the simulator.
- Copies are counted some milliseconds after the 200, and a node that does not answer counts as a
  holder. An early acknowledgement is caught only if the third copy is kept away, as by a cut.
- A wrong state that lasts under a second can fall between two looks.
- It leaves event streams, allowlists, guests and changes of roster to other tests.

## The simulator

./repmesh simulate --seeds 1..1000               # on all cores; exit 1 if a seed fails
    ./repmesh simulate --seeds 1..20 --nodes 60      # one size of mesh
    ./repmesh simulate --seeds 7 --trace             # the story of one seed
    ./repmesh simulate --seeds 7 --trace messages    # with every message

It runs the very core that a node runs, on simulated links, disks and clocks. A run depends on
nothing but its seed and the code, so a failure replays exactly on the same commit.

The seed draws the mesh (3 to 100 seats, nine in ten under 13), its sites and delays, the verdict
life and the hold, the liars and their tricks, which faults occur and how often, and what the
sensors see. After 10 to 17 faults, and any episodes, all is healed. Every honest node must then be
fresh and writable within 20 s, take a last attack, and serve every log.

| part | behaves so |
|---|---|
| links | Dialled on demand, ordered, delayed by site. A cut is silent: it stalls traffic, and after 4 s the link closes and what was in flight is lost. |
| disk | A sync takes up to 40 ms. A kill or a power loss drops any of the writes that no sync had covered, in any order. A power loss, a wipe and an old disk each lose the boot marker. |
| clocks | Up to 300 ms apart when right. |
| clients | Attacks wide, narrow and right at the threshold while an accuser loses credibility; contests; clear lifts, some of them blocked again; confirmations. Most requests carry an idempotency key and are retried, now and then even after a 200. |
| faults | Kill; power loss, also everywhere at once; pause; suspension; cuts of a node or a site, both ways or one; reset links; a wiped, old, damaged, full or slow disk; a clock up to 10 minutes off; a new guest, seat or key; a retired seat; a seat that is captured. Each lasts from 0 to 45 s (some episodes far longer), and half come just as their node signs a page. One seed in eight lasts a quarter of an hour, all in meshes of up to 12; `--scenario long-random` makes every seed that long. |

It does not simulate TLS, the HTTP API, the files on disk, memory or CPU time, and its load is a few
requests a second. Those are tested on real processes. A directed test can charge a node for each message (`Machine.setMessageMicros`).

### Episodes

Some trouble takes several steps, which single faults would hardly ever add up to. Two seeds in three have an `Episode`: growth to six times the size, liars retired,
an outage of nearly half the seats, a wipe in a cut, repeated restarts, fooled sensors, disks replaced in a row, or a wrong time service.
In half the meshes of 6 to 30 seats the liars first play a `Conspiracy`, such as bridging a cut, topping up old clears, or misleading a node with an old roster.

### Invariants

`Invariant` lists them, and a failure names one. The reference calculation shares no code with the core. It knows all that liars have said, and goes by the credibility that honest nodes have shown.
A node is *connected* while it runs and reaches honest seats that are over half of all.

| subject | what must hold |
|---|---|
| any run | The core never throws. A seed ends within an hour of CPU, or `--cpu-seconds` |
| acknowledgements | Three disks have really synced the page. The entries are logged whole and once, and read back at the end, a captured seat's too. A steady majority never answers 503 |
| logs | No honest key signs two pages with one number, or is said to have. Lost copies are repaired within 60 s, and `repaired` is true only then |
| blocks | Acknowledged honest verdicts of 21% are a block at every connected node within 10 s. No block, however brief, has under 20% of one roster, nor has a `local` one without the node's own sensor. None outlasts its hold, and no two connected nodes differ for 10 s |
| lifts | Only expiry or a newer quorum of clears ends a block. A lift is due by the rule once W honest seats have been in reach for 10 s |
| freshness | A node that is cut off for 30.5 s is stale and signs no confirmation. One that has reached W honest seats for 20 s is fresh. A fresh node has the roster, and all that is due |
| rosters | The roster in force is a signed one that W of its seats have held. It is the newest once W honest seats have been in reach for 20 s |
| weights | A seat that no honest node has contradicted keeps 0.99, and at most f are under 1 |

A verdict that no majority can reach is due from when the cut heals. In one conspiracy, a node that liars keep on an old roster may take their blocks, but may not spread them, and must drop them within 20 s.

### Assumptions

Kills, power losses, pauses, cuts and full disks overlap without limit. The rest is held to what the
promises assume. Let *spare* be *f* less the liars, and the least that it has been since all copies were last in place.

- **Liars** are at most *f* of the seats that count, now and whenever more begin to. A liar's seat that gets a new key
  stays among them. In half the seeds they are chosen from the witnesses of one victim's log.
- **At most 1 + spare disks are lost at a time** (wiped, rolled back or damaged). A loss counts until the mesh has been whole for 3 s and has repaired its copies.
  Retiring an honest key counts as a loss.
- **At most 1 + spare clocks are wrong or suspended at a time** among other faults. Most step together only in their episode.
- **The roster changes** at any time, also during other faults, but no honest key is retired while a disk is lost.
  Guests join, and seats are captured, only in a settled mesh. Any fault may follow at once. If the
  one node that was given a roster or made an invitation dies with it, the operator repeats the
  request. Roster files are never replaced, and a node starts from its first. Only where liars make a majority of that roster with it
  does it start from its copy of the newest, as a real node always would. A node whose roster names no honest peer any more is
  handed the newest within 10 s.

### Named scenarios

    ./repmesh simulate --scenario fifth-silent --nodes 100 --seeds 1..5

`Scenario` lists the scripted runs. Each knows the right answer, so it can demand more than the invariants. These have f liars:

| scenario | steps |
|---|---|
| `hidden-renewal` | Old clears, a cut, a newer attack behind it, and the liars' backdated clears. Nobody lifts. |
| `split-vote` | A deciding vote reaches half the seats, and then its author forks. |
| `lift-past-the-dead` | Clears of 21% and of 45%, while seats are dead. |
| `late-heal` | A quorum on each side of a bridged cut that outlasts a life. |
| `one-way-bridge`, `three-islands` | The liars relay heartbeats and certificates between the sides, but no accusation. |
| `slow-links` | Each way takes up to 0.6 s for a minute. |
| `accusers-die` | All honest seats lose power just after a quorum, for over a life. Its accusers return last. |
| `one-disk` | All honest disks but one are wiped at once. For up to 16 seats. |
| `no-amnesty` | A sunk seat stays so through an outage of 20 minutes and a second restart. |
| `rekey-in-an-outage` | All stop as a certificate forms and keys are replaced. |
| `restart-when-ready` | A rolling restart that waits for readiness makes no other node stale. |
| `put-back` | Three whole machines go back to a snapshot in turn, with no page in flight. None forks. |
| `aimed`, `usurp` | For 90 s the honest claims of each turn's first slot, or first *f*, are lost. |
| `turncoat` | One more seat sinks, and signs a false certificate with the liars. |
| `slow-nodes` | Some seats or all read 1 to 2 s late, and owe only what they say when fresh. Blocks are certified everywhere within 25 s. |
| `bare-majority`, `full-disks` | For over 30 s just over half the seats run, or more disks are full than W can spare. |
| `old-clears` | The liars top up honest clears that are older than an attack. |
| `queued-renewal` | A block is renewed long before its end, all may restart, and the first hold runs out. |
| `stolen-key` | All seats begin honest. A thief signs one's past again, and writes on. |
| `outgrown-roster` | All begin honest. The mesh grows behind a cut until its liars can certify by the roster of the node that is cut off. Their block is gone once it is fresh. |

## Hostile peers

A liar is an honest core behind links that it does not control, and a thief with its key, who signs pages, heartbeats, claims and certificates of its own.
`Move` lists what liars do, and a seed draws about six. The same code runs as a process:

    ./repmesh cluster up /tmp/mesh --nodes 11 --sites 3
    ./repmesh cluster corrupt /tmp/mesh sensor-9 sensor-10 --tricks fork,smear,flood-connections

Their victim is `sensor-0`. Floods, and tricks with their own logs, begin 10 to 20 s after they start.

## The model of logs

`model/logs.pml` is a [Spin](https://spinroot.com) model of one author with its tail, its witnesses and keepers, the seats' marks, and final heads. `scripts/model logs` runs the checks in
`model/logs.checks`, on up to 8 seats and 3 pages. Pages and receipts come late, twice or never. Nodes lose power and data folders, machines are put back whole,
and a thief may sign with the author's key. Liars give every receipt and endorsement, and store nothing.

| property | holds |
|---|---|
| An honest key never forks | unless its machine is put back whole |
| An acknowledged page, and each before it, has been synced by two honest holders, who keep it | even if most witnesses lie, or a thief's rival becomes final |
| No number is acknowledged twice | even if the author is put back, a seat lies and a holder is wiped; not if a holder is put back too |
| Final heads are on one line | even with a thief and f liars |
| No rival of an acknowledged page becomes final | if the thief is one of the f. Above 256 seats, for certain only if the page had spread before the theft |
| Too few seats can say that a log ends before an acknowledged page | even if the holders are no majority, and one of them lies |

Sixteen planted variants each break one rule, and must end in the harm that the check names. The model leaves out rosters, guests, stand-ins, idempotency keys, proofs
and all liveness. It takes the number of lying keepers as given, and a seat in it can always tell whether two pages are on one line.

## Fuzzing

`scripts/fuzz [SECONDS] [TARGET...]` runs [Jazzer](https://github.com/CodeIntelligenceTesting/jazzer)
on each target. An input that breaks one is saved in `node/src/test/resources/fuzz`. The everyday suite
replays those, with the seeds and some blind changes to them.

| target | input | beyond "no crash" |
|---|---|---|
| `wire` | a frame | a message can be passed on unchanged |
| `record` | any record of the core: a page, a claim, a vote, a prefix | it can be written and read again, a prefix as text too |
| `peer` | all that a liar says to five real nodes, with any signature of its own passing | no honest seat is branded, nothing is blocked, and a post is still acknowledged |
| `disk` | a journal and a volume, with checksums mended | the disk opens, agrees with itself and takes new pages |
| `request` | an HTTP body or URL | what is taken fits in a log |
| `config` | a config file, or `--set` settings | a refusal is in words |
| `roster` | a roster or invitation file | what is taken survives the wire |

TLS and HTTP framing are the JDK's and Netty's, and are not fuzzed here.

### Cost

The target `cost` looks for well-formed, properly signed frames that cost the most for what their sender
pays. A seat or a guest sends them to one of five real nodes. It fills every kind of message by the
types of its fields, to a *recipe* such as `message=RELAY from=guest items=10000 prefixes=one`,
and climbs toward dearer recipes. It counts and never times, so a recipe scores the same on a busy machine.

| it counts, at all five nodes | the limit |
|---|---|
| calls and branches in the core, and signatures checked | 400 steps for each byte paid |
| memory allocated | 600 bytes for each byte paid |
| bytes sent on to honest nodes, and stored | 30 for each byte that the author's allowance covers |

`scripts/fuzz 300 cost` leaves the dearest recipe of each kind in `node/target/fuzz/cost.log`. Add a finding to
`CostRegressionTest`, which also tries two fixed recipes for every kind of message.

It only combines the tricks that it has been taught: keys that collide are worked out in `Collisions`, not
found. It does not see memory that is held for long, the real disk, or costs that grow with the mesh.
