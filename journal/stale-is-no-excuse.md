# `stale` is no excuse

*Status: stands. Subject: testing.*

## The problem

A model that wrote none of the code read the judges at `f155936a`, and found eleven ways in which a real breach went uncounted. This page has those of the simulator, `./repmesh check`, `lab/promises` and `lab/cases/record`, and not the benchmark's.

## The rule

A `stale` node may keep an old answer, but may not change to a wrong one. To fail every wrong answer would fail any design: a node that is cut off cannot know of a lift or a renewal. So the judges look at changes, and allow only [what the node cannot know](../docs/promise-list.md#where-no-design-can-keep-the-letter).

## What went uncounted

The old `lab/promises` was run on the new plants too. It passed them, but for three where another rule broke by the way.

| id | what passed | now | shown by |
|---|---|---|---|
| stale-is-excused | A node that was not connected dropped a due block, began a lifted one, or lost one in a restart | All four judges fail it | four plants in `plant.py`; `HistoryJudgeTest`; `enforce-lifted-quorums`, `start-without-blocks` |
| uncertified-unseen | A fresh node's quorum with no certificate was false, outlived its lift, or lasted | It is judged as a block, and has 10 s for its certificate | three plants in `plant.py`; `HistoryJudgeTest`; `lift-only-the-certificate` |
| out-until-fresh | A node had 60 s after a start, or 40 in `lab/cases/record` and 180 in `large`. It owed no 200 until it had given one. `./repmesh check` did not read a fresh list in a cut, or just after a short fault | 20 s, for posts too. Every fresh list owes every block | two plants in `plant.py`; `HistoryJudgeTest` |
| from-the-200 | A slow 200 moved the deadline | In `lab/promises`, a post to a node that can write counts from its sending | a plant in `plant.py` |
| roster-waits | New seats that had not come counted as away, which excused all. In `lab/cases/record`, one reboot excused "it waits for" for good | The old roster owes what it did. That wait ends once *W* others have been in reach | a plant in each |
| thin-links-excused | Any limit on a link freed a simulated node from all deadlines | Only while the link holds a frame for over 0.6 s | `ReachTest` |
| wider-excuses | A 200 on *W* marks alone. A thief's page counted as a copy, and its dupes were excused for good. A block came back after its end | A 200 takes *W* + *f* seats, or *W* that have the page as final. A forgery is no copy, and the excuse ends with the repair. No block comes back | `WriteCheckTest`, `acknowledge-on-w-marks` |
| blind-plants | `never-withdraw`, `vouch-under-other-seats` | Both are caught | below |

slow-is-not-fresh was only the benchmark's. The others go by each answer's own mark.

## What they found

[heal-enforces-lifted-quorum](bugs/heal-enforces-lifted-quorum.md), in 4 of 90 seeds. And [suspension-revives](bugs/suspension-revives.md), which is open, in the one seed of the suite that had been picked for it.

The suite's seeds then showed [jam-outlasts-its-end](bugs/jam-outlasts-its-end.md), by an older rule.

My first form of the new check took every node for cut off between two looks, and so let its own plant pass. The second failed a lone node that dropped a quorum whose honest accusers it had never heard.

Four older rules asked too much, and now ask less:

- `Reach` kept a retired node connected for good, and `FreshnessCheck` did not see a restart between two looks.
- `CustodyCheck` demanded a retired key's unacknowledged page if over *f* seats kept it. In `any-roster`, seed 18, those had inherited it from an island that the closing never heard. Only seats that stored it in reach of most, before the retirement, now count.
- `lab/cases/record` held every node to an uncertified quorum that a node had listed, still `fresh`, in the first seconds of a cut. It also wanted an island's quorum certified at the moment of the heal. That now has 10 s.

## The two blind plants

In `outgrown-roster` the liars never misled their victim. They had taken the new roster, and the victim counts no vote of a later term. In the seed that was traced they were also silent, by a trick that they had drawn.
They now start from snapshots of the old term, and in that scenario play no other trick. They get one second with the victim, since in two they make it `fresh`, which is [a limit](../docs/limits.md#time-and-rosters). The figure `misled` says whether it took their block.

`block-at-some-nodes` rightly names `CERTIFIED_IS_NEVER_LOST`. A node that lacks a certified block breaks that and the agreement at the same look, and that one is asked first.

## Runs

All had three cores, which other work shared, and 7 nodes unless it says otherwise. They were made on several commits of one evening.

| run | result |
|---|---|
| `check.py cuts`, `mixed`, `restarts`, `roster`; `./repmesh check --nodes 8`; 220 s of `lab/cases/record` | passed, the last after the two corrections above |
| `check.py expiry`, and `policy` with 9 nodes, side by side on full cores | **Failed,** with 503s and slow returns. Nine nodes that start at once were `syncing` for up to 18 s beyond their 20 |
| the same `expiry` | **Failed `no_false_lift`, by an older rule.** An island's uncertified quorum ended at the heal, since one of its two verdicts had expired meanwhile. It was never due, and [the limits](../docs/limits.md#after-an-outage-of-all) have it. The rule is unchanged, so this will fail again |
| `scripts/planted` | All 52 apply and compile. The four new ones and five others were played, on a few seeds each, and caught |
| the cases `entry-format-misdocumented` and `long-absent-seat-stops-start` | Rewritten, and hold, as do their controls. Their bugs were not planted again |
| `log-tail-is-head`, `stale-policy-passes-for-empty`, `slow-reads-freeze-node` | held, unchanged |
| `allowlist-change-stalls-core` | **Not reached** in 8 minutes on full cores |

## Left as it was

- **A hostile run has no exact `until`, and no length for the liar's log.** A captured seat may sign any stamp and any number, so a record of its verdicts would prove nothing of the nodes. The bounds on both sides stay.
- **Seats still add up over time** for a 200. A mark is durable, so they may.
- **The simulator, `./repmesh check` and `lab/cases/record` count from the 200.** Each fails a 503 from a node that can write, so a late one hides at most a post's own deadline. The simulator and `lab/cases/record` also count from the first node that shows a certificate.
- In directed scenarios, which take more from a node than its data, it still owes no 200 before its first.
- **The rig's seats** still vote alike, and never pull or run late.
- **`large` has no heap limit,** since a node now refuses a heap that is too small for its roster. The random seeds have retentions and interventions by now.
- **Eased tests.** The hard upgrades are known bugs with cases, and `retention.py` follows a changed promise. The case `burst-in-a-bare-majority` still takes 270 s for its burst of 60.

## What a reader found

A model that wrote none of these changes read them. These are not mended:

- Seed 960568's test accepts the failure of [suspension-revives](bugs/suspension-revives.md), so the rest of that seed is not judged.
- `EnforcementCheck.quorumEnded` excuses any uncertified quorum that a cut-off node drops, also if it had heard all the accusers.
- `HoldCheck.recalledSinceMillis` allows an earlier roster for every prefix while many seats start, and not only for those that they vouched for.
- The benchmark starts a node's 20 s anew at any other node's fault.
- `CaptureScript.outgrow` leaves the liars alone with their victim for 1 s, where it was 10.
