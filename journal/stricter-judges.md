# Making the judges as strict as the promises

*Status: stands. Subject: testing.*

## The problem

`check.py` passed 29 runs of 29 on `32a8cf83`, which had about 150 bugs. A model that wrote none of the code read the history, and listed 21 places where a check demanded less than a promise, mostly since a run had failed.

## Each place, and what became of it

| id | what the check let pass | now |
|---|---|---|
| inverted-tests | Tests that had passed asserted the worse outcome | `WaitingPagesTest` and the outage of 720 s are back. The lift of a mesh that is 8 s behind is the known bug short-of-cpu. The bridged cut of 8 s now acknowledges nothing, so there is no 200 to time it from |
| split-quorum | `fresh` without a quorum whose accusers are on both sides of a cut | Relayed heartbeats end a cut only while no page is kept back. Both judges demand every acknowledged quorum, and the simulator fails a 200 from too few seats |
| theft-owed | Two thefts struck acknowledged entries from their audit | Nothing is struck. Every theft ends with a local read of each log at each node, and demands three whole copies |
| bugs-as-passes | Tests of open bugs asserted the bad outcome | They [demand the right one](changed-tests-second-reading.md#as-strict-or-stricter) |
| reference-slack | 37 s for a fall, over 20 s for a rise, 52 s at a block's end, "stranded" blocks, and two excuses for new seats and bridged cuts | 12 s for a change of weight, and 2 s at a block's end. The excuses are deleted |
| lifts-may-wait | A lift could wait unmarked, be forgotten, or differ between stale nodes | The simulator and `check.py` demand a lift or a mark in 10 s. A lift stays owed, and connected nodes must agree. `SlowMeshTest` has its six clears again |
| island-block | One fresh moment counted as a life for which the mesh ran | The time is added up |
| policy-prefixes | A prefix that the policy ever named left the rules for lists, events and agreement | The policy is laid over the reference, and the list has 2 s. Two new plants show it |
| planted | Some invariants had no plant, and no `Check:` line had run | [Below](#the-planted-bugs) |
| scaled-gone | No judged run used the sampled acknowledgement | That is deleted, so all sizes count the same way |
| hidden-page | No test on real processes hid an acknowledged page | `HiddenAcknowledgedPageIT` does, at 19 seats. `check.py lost-disk-barely-stored` has 34 seats and liars, and has not been run |
| s2-rerun | A failure was run again, and not traced | It was [stale-in-a-cut-after-restart](bugs/stale-in-a-cut-after-restart.md) |
| lone-node | Up to 60 s of 503s | The test does not wait. A node works its condition out when it is asked |
| suspicions-unseen | A dry run could post suspicions | The test allows no post |
| seat-zero-fetches | All the author's requests for proofs | Only its spot checks are subtracted |
| rig-load | The rig's test lost the load beside it | Unchanged, with its 15 s. It is the known issue rig-falls-behind |
| lost-seeds | Suspensions of 45 s at most | The scenario `long-sleep` has up to 20 minutes, and clocks that step while most seats are down |
| bench-dating | What a resent state lacked was dated from the stream's opening | Only if the node marks that state stale |
| outgrown-liars | The liars at a misled node made one claim | The scenario `outgrown-liars` plays all their tricks, and all must be gone once it has the roster |
| padding-budget | f liars may cost a node 77 Mbit/s in heartbeats | Unchanged. All seats' heartbeats share 12 MB/s, which is a bound for all liars together |
| smaller-ports | Smaller meshes, and five tests not ported | One is ported, and found slow-receipts-stop-checks. `UpgradeTest` has the key without `last-seal`. A read that all holders drop does go to every seat, since volunteers are private. The repeats after a fork are ported, and the old sizes are back. So are the twin guests, whose pages nodes now pull in vain for as long as they write. That costs bytes and breaks no promise |

`check.py` also fails a 429 below 750 entries a second, and a short read however new the missing entry is.

## What they found

| id | by | cause |
|---|---|---|
| [restart-unmarks-waiting-lift](bugs/restart-unmarks-waiting-lift.md) | the rule on marks | A restart began the 4 s anew |
| [heal-ends-read-early](bugs/heal-ends-read-early.md) | `check.py large-retirement` | A poll mixed two answers of one seat |
| [inherited-block-stops-mesh](bugs/inherited-block-stops-mesh.md) | the scenario `any-roster` | Its holders were too few to certify it, and too many to do without |
| [bare-majority-keeps-lifted-block](bugs/bare-majority-keeps-lifted-block.md) | seed 930703 at 7 seats, at `63a239a8` | Only a fresh node ends a block early, even on a certified clear. The judge once excused this, and no longer does |
| [absent-node-unmarks-lift](bugs/absent-node-unmarks-lift.md) | the rule on marks | Only the clears show that a lift waits, and they expire. The simulator let that one case pass, until it was fixed |
| [ring-certifies-nothing](bugs/ring-certifies-nothing.md) | `check.py ring`: all were `stale` for 79 s | Sweeps bring pages and heartbeats over any number of hops, but not claims. A claim that is fetched on its vouchers' word is counted, and never endorsed |
| slow-receipts-stop-checks | a ported test | No spot check is made while storing is slow, and a witness whose receipt is needed decides that |

Seed 930437 at 7 seats, near `6ab9f3aa`, was stale-nodes-differ. The judge has no excuse for it.
About one seed in 20 of `any-roster` leaves a retired log without a known end, since [no new link is admitted](bugs/late-farewell-bars-log.md) from its key. That scenario then demands only the acknowledged entries.

## The planted bugs

About a third of the patches no longer fitted, and `patch` had put some in the wrong place. `scripts/planted` now takes only an exact fit, and goes on after one that fails.
Two quiet scenarios let a plant trip its own invariant first: `quiet-cut` for a node that stays fresh, and `liars-decide` for nodes that differ. Five plants are new.
Of 41, the simulator catches 39, and `repmesh check` all seven that name it. They ran on several commits of one morning.
Two were changed after they had escaped. `acknowledge-before-fsync` now puts the sync off for 2 s, without which real nodes did not show it. `follow-the-clocks` now shows as a block that ends early, not as one that is late.

Two escaped at first: `believe-the-author` and `take-any-page-for-a-gap`. A larger mesh and a wiped reader did not help. The simulator's thief was too clumsy: it handed its branch to everyone, which proved the fork and silenced the key before either bug mattered.
In `quiet-thief` it only names its branch in heartbeats, or withholds the true pages from a wiped seat. That catches both. `let-entry-numbers-run-backwards` is back, with the scenario `renumbered-log`.

## The liars' new moves

| trick | plays | scenario | shown to bite by |
|---|---|---|---|
| `short-drip`, `vote-drip`, `pad-certificates` | the bugs of those names | `dripped-certificates` | About half their claims get honest votes. No plant: with W − f endorsements as a certificate again, 10 seeds still passed, probably since the other seats now pull the claim |
| `desert` | never-fresh, with a fork for the retirement | `deserted-block` | a trace |
| `weightless` | both bugs of weightless seats | `weightless-liars` | the plants `count-forked-signers` and `take-the-time-from-forkers` |
| `replay-old-votes` | old-roster-votes-replayed | `two-rosters-later` | a trace. It replays what was certified, so only `TwoRostersLaterTest` has a false block to replay |

Half the ordinary seeds' liars get one of these. The time of their strike picks it, so that the seeds in the suite keep their faults and their other tricks.
The drips first repeated a progress, and then a debt of nothing. All seeds passed, since no seat endorses either: a move must be seen to get votes.

## Tests that had failed by chance

| test | cause |
|---|---|
| `CheckIT` on two cores | A node that was a little behind [ended no sweep](test-suite-side-by-side.md#on-two-cores), which `e85e9f44` fixed |
| `RigIT` | The rig's own thread ran over 2 s late on a full machine. The first failure's 21.7 s are not traced |
| `check.py` on shared cores | S1 was fixed by `7f1d38ee`, and S2 is above. The others had too little CPU, which is open as short-of-cpu |
| `SeedSweepTest` | No chance: a seed replays, and one that fails shows a fault of the core or of a judge |
| `HiddenPageIT` | 34 nodes on two cores |
| `LoneNodeTest` | The node's fault: it said `syncing` until its next tick |
| `DailyCommandsIT`, `FreeAPartnerIT` | They asked before a certificate, and before the policy's 2 s |
| `HostileFrames`, `CaptureIT` | A draw that cannot be encoded, and another program's exit status |

These causes come from the commits and the journal. None was reproduced again. Three later ones were looked for:

| test | cause |
|---|---|
| `check.py thin-links` never ended | The checker read until an answer was empty. Over one link each answer took longer than the next post, so it chased the log for ever |
| `SlowNodeTest.aWholeSiteThatStartsSlowlyCatchesUp` | The slow node stops being behind one to three times while frames still wait, and each time pulls up to 190 kB. Over 8 seeds its site's nodes pulled 155 to 391 kB, and the limit is 350. Why it stops is not traced |
| `ConsoleChangesTest` timed out once | Not found. It passed 8 runs of 8 on three crowded cores |

## Wrong guesses

- I expected the slack to hide many failures. It hid one: as a cut heals, a `stale` node can get verdicts before a fall, and for a moment has a `local` block by its old weights. I take that for promise 4, and the judge allows only that.
- The excuse for new seats had a sound part: their roster waits for the seats of the one before. A node that has never been fresh is now judged by the last roster that took effect.
- The simulator took a signed roster to be the only one in force while all nodes were down, and demanded a block of verdicts that expired before it took effect.
- Once pages could take detours, the simulator's liars forwarded them across the cuts that they were meant to keep shut. Only the new rule on 200s showed that.
- With 2 s of slack, a block seemed to end late. The judge had not known that a retry restates its verdicts.
- A waiting lift was first marked by its quorum's age. Newer clears move that, and seed 930228 lost its mark for half a second.
- `thin-links` first demanded a 200 in the seconds in which a node's links die. It now gives the 10 s of item 27, in that scenario and `ring` only.
