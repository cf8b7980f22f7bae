# The first black-box check of the third core

*Status: a check. Subject: the whole design.*

## The problem

The third core had run only on its authors' in-memory mesh and in the demo. I wrote none of it. For one hour I ran `lab/promises/check.py --core 3` on real processes:
12 shared cores, three or four meshes at a time. **Those cores were 90% busy or more in most runs,** which was my mistake: a young node took 0.25 core, a third of it compiling.
So the runs say much about wrong answers, and little about times.

## What it found

No run lost or altered an acknowledged entry, made a false block or lift, or, of the violations that I read, gave a fresh answer that lacked what was in reach.

| | what | state |
|---|---|---|
| V1 | A stop could log "a turn of the core failed": the records beside the key were closed before the core stopped | fixed in `954e4528`; not seen since, in one more run with stops (`restarts`) |
| V2 | `two-disks`: a wiped node said `repaired` with 102 of its own 1,247 entries readable on its disk. The only holder of three pages was out of reach. Entries 103 to 215, from before the cut, were missing too | a fix came after the last run, and is unchecked here |
| V3 | On full cores, the first load on cold JVMs, or a refill, costs up to 20 s of 503s and staleness. Resent pages each cost another signature check | open. I suspected the design, but in one control each on 2 cores the second core refused 142 posts of 422, and the third none |
| V4 | After a wipe, a node that is fresh and writes answers the retry of an old key with 503, until that page is repaired (item 27) | open |

With a whole life of evidence at 150 verdicts/s, a reboot of all 7 took 39 s from listening to fresh, and one restart 28 s to `/readyz`.

## The runs

The seed is 31 unless given. "Kept" is by the judge as it is now; the next section has the runs that an earlier one failed.

| commit | scenario (nodes at the start) | result |
|---|---|---|
| `89ae2a5d` | the three outages CA4-rest (8), D9-late (11) and V18 (11), by scripts of their own | kept |
| | `cuts`, `disks`, `expiry` (11); `clocks`, `clocks-and-a-start` (7); `guests` (6) | kept |
| | `restarts`, `mixed --reboots 0.5` (11); `rollout` (7, seed 32, 50 verdicts/s) | V1, once each |
| | `rollout` (7, at 150 verdicts/s on 2 cores) | V3: 263 violations. The 21 that I read were 503s or stale answers. I ended it after 6 minutes |
| | `roster` (11, growing to 15 processes on 4 cores) | V3: 49 posts refused, 2 late returns, 3 late decisions marked stale |
| `954e4528` | `two-outages` (11); `roster-with-nodes-away` (9); `rotation` (8); `bad-disks`, `boots-with-wrong-clocks`, `slow-start`, `long-outages` (7); `guest-seat` (6); `all-seats-replaced` (5) | kept |
| | `two-disks` (5) | V2 |
| | `stalls` (11) | V3: one post refused, during a build on the same cores |
| `e7e9d36c` | `slow`, `top-up-restarts` (11); `bare-majority` (7); `mixed --seconds 0` (7, seed 43, the control) | kept |
| | `partial-cuts` (12) | V3: 316 posts refused and all stale for 15 s, before the first fault |
| | `full-evidence` (7) | V4: 2 posts refused |
| `d5bb044a` | `hostile`, `liars-bridge`, `bridged`, `calm` (11); `lost-accusers` (10); `restarts`, `cut-in-a-lift`, `starved` (7); `roster-waits`, `all-seats-replaced --life 40` (5) | kept |
| | `forkers` (11) | fails `unaltered` 3 times. The third core has no empty page, so a thief forks with an entry of its own, which is in no request. The order should take entries that the scenario has recorded; I did not excuse it in the judge |
| | `old-roster` (10, growing to 16) | fails `local_decisions` 4 times, all at captured seats. They are no longer asked; not run again |

## Where the judge was wrong

| run | the judge | now |
|---|---|---|
| `cuts` | was the second core's: 94 lifts that may wait. This and the first `restarts` were recorded before a record named its core | the rule for lifts |
| `disks` | took a status that gave no answer for a node that cannot write | only an answer counts, and the post must still get its 200 |
| `roster` | gave a retired key its weight while the roster waited | it has none |
| `roster-with-nodes-away` | owed a waiting lift whose clears a growth had made 16% | it weighs them under each roster |
| `bare-majority`, `old-roster` | took a roster to be in force from its publication or date | it may wait until W of its seats are fresh |
| `bridged` | owed verdicts from beyond liars who drop pages | they are due when the cut ends, and the smaller side must go stale |

Each was changed after its run had failed, and the last two have had no second reader. One who read the earlier judge found it too loose twice:
it forgot a lift that had waited for a life, and allowed 20 s after a cut. Both are tightened, and no record failed for it.

## Not run

`top-up`, `old-roster-file` (it must also remove the roster's proof beside the key), `rewritten-log`, both `archiving` scenarios, `lost-disk-among-liars`, `large`, and `why`.
Nothing had over 16 nodes, where most of the suite has 20, and each scenario had one seed. No commit after `d5bb044a` was run.
`plant` showed 28 of 29 rules to fail, with none missed, at `e7e9d36c`. On the later judge it ran out of time twice, with none missed until then.

[The second check](third-core-second-check.md) goes on from here.
