# Testing

`scripts/test` runs the everyday suite. This page is about its simulator and its hostile peers.
[model.md](model.md) covers the model check. Property tests use a fixed seed; in `core`, `-Dseed=N`
tries another.

## The simulator

    ./repmesh simulate --seeds 1..1000               # every core; exit 1 if a seed fails
    ./repmesh simulate --seeds 1..20 --nodes 60      # one size of mesh
    ./repmesh simulate --seeds 1..100 --profile scaled   # small meshes that work as large ones do
    ./repmesh simulate --seeds 7 --trace             # the story of one seed
    ./repmesh simulate --seeds 7 --trace messages    # with every message

It runs the very `core` that a node runs, on simulated links, disks and clocks. A run depends on
nothing but its seed and the code, so a failure replays exactly on the same commit.

The seed draws the mesh (3 to 100 seats, nine in ten under 13), its sites and delays, the verdict
life and the hold, the liars and their tricks, which faults occur and how often, and what the
sensors see. After 10 to 17 faults, and any [episodes](#episodes), all is healed. Every honest node must then be
fresh and writable within 20 s, take a last attack, and serve every log.

| part | behaves so |
|---|---|
| links | Dialled on demand, ordered, delayed by site. A cut is silent: it stalls traffic, and after 4 s the link closes and what was in flight is lost. In a quarter of the seeds, and always from a liar, messages travel as bytes. |
| disk | A sync takes up to 40 ms. A kill or a power loss drops any of the writes that no sync had covered, in any order. |
| clocks | Up to 300 ms apart when right. |
| clients | Attacks wide, narrow and right at the threshold while an accuser loses credibility; contests; clear lifts, some of them blocked again; confirmations. Most requests carry an idempotency key and are retried, now and then even after a 200. |
| faults | Kill; power loss, also everywhere at once; pause; suspension; cuts of a node or a site, both ways or one; reset links; a wiped, old, damaged, full or slow disk; a clock up to 10 minutes off; a new guest, seat or key; a retired seat; a seat that is captured. Each lasts from 0 to 45 s (some [episodes](#episodes) far longer), and half come just as their node signs a seal. One seed in eight lasts a quarter of an hour, all in meshes of up to 12; `--scenario long-random` makes every seed that long. |

It does not simulate TLS, the HTTP API, the files on disk, memory or CPU time, and its load is a few
requests a second. Those are tested on real processes. A directed test can charge a node for each message (`Machine.setMessageMicros`).

### Small meshes that work as large ones do

A mesh of under 129 seats asks everyone where a large one asks a sample, and one of up to 300 tells every verdict.
Those numbers are in one record, `Profile`. Real nodes have the standard one, and the simulator can scale it down.

| `--profile` | seeds |
|---|---|
| `standard` (the default) | all as real nodes |
| `scaled` | all scaled, with 9 to 30 seats |
| `mixed` | every third is scaled, and every 2,000th is the scenario `large` |

A scaled seed draws:

- **A sample** of 2*f* + 3 to 3*f* + 4 seats, and never all the others.
- **Cells.** In three seeds of four, one for every nine seats, but at least two. In the rest, up to one for every three.
- **The pace.** In half the seeds, pages and bundles are as far apart as in a mesh of up to 3,000.

It holds verdicts back, and does not compare blocks all the time. Its sensors also see attacks that take up to 25 s to reach
the threshold, and attacks that go on after their block. The checks are the same.

**No luck is assumed.** The bound on a sample's liars is worked out as on a real node, and at this size it is *f*: all of
them. So liars may be aimed at a sample or fill a cell, which is harder than what [the threat model](threats.md) assumes. For that bound
to leave an honest majority, the mesh grows only while its sample stays over 2*f*, which is by five seats or more.

**Custody is not scaled.** A log keeps its 16 witnesses, and a scaled cell has several of them, of which one relays. With fewer, the
liars and lost disks that are allowed below would be most of a log's witnesses. So keepers, which a mesh needs from about 70 seats, are
exercised by few seeds but the large ones.

`--scenario large` is 300 to 330 seats with the standard profile: liars, 4 to 7 faults within seconds of each other, and any
episode but fooled sensors and replaced disks. Each liar floods at a third of the usual rate.

### Episodes

Some trouble takes several steps, which single faults would hardly ever add up to. Two seeds in three have an
episode or more among their faults. Half of the episodes run among the other faults. For the rest those wait, since
a mesh that is seldom connected is seldom held to anything.

| episode | seeds | steps |
|---|---|---|
| growth | 14% | To as much as six times the size, and at most 30 seats, in one to three rosters. New seats count at once or up to 25 s later, and start before that, just then or after. Some are liars. Sometimes founders are then captured and another is wiped, so that it starts from a roster in which the liars are a quorum. |
| liars retired | 16% | Some or all, at once or in turn, or they are given new keys. Most have been smearing and clearing, and calling and seconding that, at times backdated. They go on with their old keys, and the liars who are left pass their pages on. |
| outage | 16% | From 30% of the seats to just under half are killed, paused or cut away for 35 to 60 s. Up to three of the rest restart, and all sensors see two attacks. |
| wipe in a cut | 14%, and 42% above 16 seats | The smallest island that can acknowledge is cut off. Its author is wiped, starts on the other side, and restarts there up to four times. |
| repeated restarts | 10% | Up to three nodes, perhaps wiped first, each up to four times within seconds. |
| fooled sensors | 12% | Most sensors accuse 20 to 140 spoofed prefixes. One analyst or many confirm them benign, and most liars echo that. Then all see a real attack. |
| disks replaced | 6% | Three to eight, once other faults are over, each as soon as the last says `repaired`. It stops early only at a warning of a liar's log. |
| accusers lost | 40% where verdicts are held back | One sensor of each cell accuses a prefix, and up to 12 s later they are killed, paused or cut away. Then just enough others accuse it. |
| wrong time service | 12% | Once other faults are over, most clocks or all step by up to a day, for up to 20 s. One node may restart meanwhile. |
| long outages | 6%, up to 12 seats | Just under half the seats, the liars among them, are away for 12 minutes, and miss a block and a lift. Most often they return just as most of the others leave. |

### Conspiracies

In half the meshes of 6 to 30 seats, as many liars as there can be first play one of these. Tricks with their own logs wait 30 to 80 s for it.

| conspiracy | steps |
|---|---|
| stalled catch-up | They leave logs that nobody can pull with one node, and second it on each in turn, while all others restart. |
| old roster | One node is cut off as seats join. Liars then become a quorum of its roster, and attest a block to it. |
| discredited | They are caught on 100 lies, or fork. 42 s later they join verdicts that are a quorum only at their old weight, and call it. Then one more seat vouches with them for a block that nobody asked for, if together they have under 19% of all credibility. |
| old clears | They top up honest clears that are older than an attack. |
| lone vote | One gives a deciding vote to a node that cannot pass its log on. |
| bridged cut | The honest seats are parted for up to a minute. Liars answer both sides, and pass nothing between them. |

### Invariants

A node is *connected* while it runs and reaches more than half the seats that count, by its own roster and by the
newest. Only honest seats help, once they have been up for 2 s, whether or not they can write. A node that is not fresh is not connected
while it misses an honest founder and reaches too few to attest a block, and all but 2*f* of the seats that it reaches are new and have never been fresh. *f* is the largest
number under 20% of the seats. The reference calculation shares no code with `core`, and takes votes and the count of
seats from one roster. It knows all that liars have said, and goes by the credibility that honest nodes have shown.

| name | means |
|---|---|
| `NO_NODE_THROWS` | No input makes the core throw. |
| `EVERY_RUN_ENDS` | A seed ends within an hour of CPU time, or `--cpu-seconds`. The failure says where it was. Most take a second or two, but 90 seats under a flood take about two minutes, as seed 9972 does. |
| `ACKNOWLEDGED_MEANS_ON_THREE_DISKS` | At the acknowledgement, three disks have really synced the page. A liar's receipt does not count. |
| `ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED` | The entries are where the receipt says, and at the end three nodes read each whole log back. That includes a captured seat's log up to its last acknowledged page, in place of which no honest node stores another. |
| `LOGS_ARE_GAP_FREE_AND_THE_SAME_EVERYWHERE` | Each seal follows the last, and no disk ever holds other bytes. |
| `A_REQUEST_IS_LOGGED_WHOLE_AND_ONCE` | Also across retries, restarts and wipes. A refused request never appears. |
| `NO_HONEST_NODE_FORKS` | An honest key never signs two seals for one position, even if nobody sees them. |
| `NO_HONEST_NODE_IS_BRANDED` | No node says that an honest one forked. |
| `A_STEADY_MAJORITY_ACKNOWLEDGES` | A node that can write never answers 503 once the same majority, of three or more with sound disks, has been in reach for 10 s. |
| `LOST_COPIES_ARE_REPAIRED` | Within 60 s of the end, each page of entries is on five honest disks, or on as many as its log has honest witnesses, and on three disks in any case. Within 60 s more, every honest node says `repaired`. A disk that is replaced in a calm mesh is repaired within 60 s, with no warning of an honest log. |
| `REPAIRED_MEANS_ON_THE_DISK` | A node that says `repaired` has synced all that was acknowledged before its start, of its own log and those that it witnesses, or else warns of that log. Of another's log, it need not know of pages whose honest holders have all been out of its reach, until 30 s after it is connected and reaches one. A page that it lacks is looked at again until it has it, so a warning must last. |
| `A_QUORUM_BLOCKS_WITHIN_TEN_SECONDS` | Acknowledged honest verdicts are a block at every connected node until the hold ends, if under every roster in force they reach the threshold: with the *f* most useful at weight 0 (at least one) and the rest at 1, or else at the lowest weights that any node has shown since 20 s before them (longer in a large mesh). Only what could be a newer quorum of clears excuses it, and a quorum is no newer than the oldest verdict that it needs. |
| `ONLY_A_QUORUM_BLOCKS` | No block, however brief, unless its accusers reach 20% of one roster, counting only its own seats and at most *f* liars. Each weighs the most that a deciding node has shown since 37.5 s before the oldest verdict. A liar counts only for what it has said, or as certain once it has forked. Their verdicts must lie within one life, and its hold must not have ended. That roster must have been in force at an honest node in the last 10 s, unless one has held the block since. This goes for every block at every node, but for one that a starting node shows from its own disk. And no connected node blocks, even briefly, 10 s after a quorum of clears that is newer than any quorum of accusers can be. |
| `ONLY_EXPIRY_OR_A_QUORUM_LIFTS` | No running node drops a block unless it may have expired or the clears may be a quorum, counted likewise, that is no older than every accusation. Once every honest seat has held it for 10 s, every node that is connected or turns fresh shows it, after any restart or wipe. It may be withdrawn only before most have held it that long: by a node that has not been fresh since it started, or after a change of roster, unless the node and most seats are connected and those have shown it for 3 s. No node drops a block that was due when it was last connected and current, even briefly. |
| `BLOCKS_END` | None outlasts the life and the hold. |
| `LIARS_SINK_NOBODY` | An honest seat that no honest node has contradicted keeps a credibility of 0.99. |
| `THE_MESH_KEEPS_ITS_WEIGHT` | At no honest node are more seats under full credibility than can be liars, or than one. |
| `CONNECTED_NODES_AGREE` | No two connected nodes differ on a block for 10 s. |
| `A_CUT_OFF_NODE_IS_STALE` | A node that has reached no more than half the seats in the last 30.5 s says stale. Nor is one fresh that has reached no more than (*N* + *f*) / 2, liars included. |
| `A_CONNECTED_NODE_IS_FRESH` | A node that has been connected for 20 s says fresh, unless its clock was set ahead in the last 3 s. |
| `A_FRESH_NODE_HAS_THE_ROSTER` | No node turns fresh with an older roster than all honest nodes once had. |
| `ONLY_A_FRESH_NODE_CONFIRMS` | Any other refuses confirmations, and seals none, not even in a draft from before a restart. |
| `A_FRESH_NODE_HOLDS_WHAT_IT_MISSED` | At the moment it turns fresh, it shows every block that is due, and none that a quorum had surely cleared 10 s before. |
| `FRESH_MEANS_CURRENT` | The same for as long as it says fresh, whether or not it is connected. |
| `A_HEALED_MESH_CONVERGES` | See above. |
| `RECOVERY_IS_IN_TIME` | The limits of the named scenarios. |

Two things cannot be asked of any mesh, and are not:

- **A verdict that no majority can reach** is due from when the cut heals. That takes an island that can acknowledge
  (above 16 seats, or as most of the only roster that it knows), a lost disk at the only node that carried it across a cut, a change of seats, or liars who make one side of a cut a majority and the other a wide one.
  It is not excused while a seat that has already been held to it is running in the majority.
- **A block or lift that can neither spread nor be withdrawn** [after a change of roster](decisions.md#when-the-roster-changes) need not
  be agreed: at most *f* seats hold it, and no majority of honest seats that lack it has been connected since its verdicts.
  The same holds after a growth, for as long as no more than 2*f* seats have ever caught up.

An open bug is stepped around, in one conspiracy. The node on an old roster may take the liars' block, but may not turn fresh with it or spread it, and must withdraw it within 20 s.
For 10 s after a bridged cut, a node that says `stale` is not held to what the other side acknowledged.

### Assumptions

Kills, power losses, pauses, cuts and full disks overlap without limit. The rest is held to what the
promises assume. Let *spare* be *f* less the liars, and the least that it has been since all copies were last in place.

- **Liars** are at most *f* of the seats that count, now and whenever more begin to. A liar's seat that gets a new key
  stays among them. In half the seeds they are chosen from the witnesses of one victim's log.
- **At most 1 + spare disks are lost at a time** (wiped, rolled back or damaged). A holder that has
  forgotten a draft answers as a liar would, and recovery has room for the author's own disk and *f*
  such answers. A loss counts until the mesh has been whole for 3 s and has repaired its copies.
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

| scenario | limit |
|---|---|
| `fifth-dead`, `fifth-silent` | 20% are killed or paused: a whole site first, or the witnesses of one log. 99% of the rest are acknowledged within 3 s, and all block within 10 s. |
| `sites-cut-away` | The same, with 40% of the seats cut away. |
| `long-cut` | After a cut of 60 s the node is fresh within 10 s, with every block and lift that it missed. |
| `rolling-restart`, `whole-restart` | Fresh and writable within 10 s, with no operator. Every run is also a first start. |
| `late-wipe` | A node wiped after all news has expired regains the blocks, and credibility to within 0.05. |
| `reversed-lift` | A node misses a lift and the attack after it, and liars second the lift as it returns. It never lifts. |
| `only-liars-heard` | A node is cut off with the liars, who say that nothing is new. It is not fresh 10 s after the rest block. |
| `missed-fall` | A node misses a seat's fall, and verdicts that are a quorum only at the old weight. It never blocks. |
| `blackout-in-a-lift` | All lose power for 10 s while a lift waits. None turns fresh with the block. |
| `quorums-as-seats-join` | Bare quorums keep coming as new seats begin to count. Each spreads or is withdrawn within 10 s. |
| `liars-retired` | Liars who claim false quorums are retired one by one. Nobody blocks on their word. |

## Hostile peers

A hostile peer is an honest node inside a wrapper that holds its key (`lab/…/hostile`; `Trick` lists
what it can do). The simulator's liars play one to five tricks each. Half of the seats that are captured later also play `rewrite-past`, and half of their logs have been archived in part by then. A run that has converged ends with one more capture if it has room, or if retiring a liar makes room. That seat plays only `rewrite-past`, and every honest node then reads its log. The same code runs as a process:

    ./repmesh cluster up /tmp/mesh --nodes 11 --sites 3
    ./repmesh cluster corrupt /tmp/mesh sensor-9 sensor-10 --tricks fork,smear,flood-connections

Their victim is `sensor-0`. Floods, and tricks with their own logs, begin 10 to 20 s after they start.

## The checks can fail

`scripts/planted` applies each patch in `lab/planted` to a copy of the project, and demands that the
invariant which the patch names breaks. `scripts/planted check` does the same for the
[checker](promises.md#the-checker-can-fail).

Thirteen patches undo a rule of weights, freshness or time, and ordinary seeds catch [all but one](promises.md#the-simulator-can-fail). A conspiracy comes in one seed of twelve, so they name up to 200.

Random seeds did not catch every bug that was planted in the decision lane. Merging the two times apart, and being current on one peer's
word, each passed 100 seeds of 6 nodes. Those bugs are left to the [named scenarios](#named-scenarios), which know the right answer.

## Results

All simulated.

    ./repmesh simulate --seeds 1..10000

On `9cf727ac`, with the second core, **9,997 passed and 2 failed:** 5702 and 7102, which are [not mended](../bugs-found-from-outside.md#not-mended). One more was still running when the sweep was stopped.
With `--profile scaled`, 5 of about 1,400 failed on `42b671ff`. The rest of this section is from the first core, except for the last planted bugs.

Before there were episodes, all 10,000 seeds passed on `91620d6`, and on `8f4efe5`, which has the one later fix of the core.
Earlier sweeps had 26, 7, 5, 3, 0 and 1 failures. [The journal](../bugs-found.md) has each cause and fix. Most
changes of the core reshuffle the seeds, so a rare failure may well be left.

The seven scenarios pass on `91620d6`, with 7 seeds each and 9 to 21 seats. These larger runs are from `6767e1b`:

| scenario, seeds 1..4 | seats | worst |
|---|---|---|
| `fifth-dead`, `fifth-silent`, `sites-cut-away` | 100 | acknowledged and blocked in 1.1 s |
| `long-cut` | 100 | fresh in 1.9 s |
| `rolling-restart` | 20 | fresh in 3.7 s, with up to 2 s down |
| `whole-restart` | 100 | fresh in 3.9 s, with up to 2 s down |
| `late-wipe` | 16 | fresh in 2.9 s, with up to 2 s down |

With the second core, `scripts/planted` caught all 23 bugs. Five are aimed at verdicts that are held back: nobody passes them on, any excerpt is believed,
a hold is never renewed, a prefix turns warm too late, and a node says `fresh` while a lift waits for quiet accusers. The last replaces `wait-for-missed-lifts`, which a later rule made
harmless: a node that waits for an old lift no longer says `fresh`.
