# Trying to break the last changes, and reading the tests a fourth time

*Status: a check. Subject: testing.*

**Problem.** The changes from `f155936a` to `7f1aa480` touch votes, expiry, pauses and what a late node reads, and came just before the code froze. A fault test may also be replaced only by one as strict.
A model that wrote none of it tried both, so every verdict here is model-labelled. It had two cores of a machine with a load of 75 to over 600.

## Found

**pause-after-absence.** A node that saw a pause begin, and was then down for a while, came back `fresh` with older `early` blocks as `paused`. Its saved row had ended, and the verdicts that bridged the gap had expired.

Seven simulated seats took random accusations and clears of 60 prefixes for 27 minutes, with a life of 2 minutes. One lost power at random, and half the time its data. Its states were compared with those of a seat that stayed up.

| down for | seeds | answers compared | prefixes that differed |
|---|--:|--:|--:|
| up to 23 s | 3 | 12,060 | 0 |
| up to 5 minutes | 3 | 9,180 | 15, 2 and 17 |

The ten that were printed were all `early`, each after an absence of 3 minutes or more. `PauseAfterRestartTest` now has the case, as a known bug. The verdicts are still in the logs, so it can be fixed.

## Tried, and nothing broke

| change | how | result |
|---|---|---|
| The recount | 11 simulated cases, one seed. A restart of all with more memory, at three moments; a long outage; a rolling restart; three wipes; two more floods; other blocks meanwhile; one seat with room; a new roster; the last accuser just in time | No node was `fresh` without the block, and all were `fresh` in the end |
| A lying relay and the queue | 100 simulated seats. One link never drains, and brings old pages, or the heartbeats that 18 liars have heard first | The node was never behind, and its sweeps lagged by 0.7 s at the end. It reported at most 750 ms, and 312 with old pages alone after `68513d29` |
| A starved node | 9 real nodes, twice. One was stopped for most of each second, and in the second run also interpreted | 135 `fresh` lists lacked no due block and kept no lifted one. At the end it had every block, and all of 400 sampled verdicts. **A mesh of 16 or fewer has no relays, so this did not reach the queue** |
| The same, with a relay | 17 real nodes, twice | **Not shown.** One run reached the queue, with 7 heartbeats, and ran out of time before it printed a verdict. The other did not reach it. Its 20 `fresh` lists were right, and it ran out of time before the last comparison |
| FlowSpec, by the manual | 5 real nodes and BIRD 2.0.12 | Right for blocks of both families, communities, a deny, an allow within a block, a kill with a lift meanwhile, a restart of BIRD, and shadow mode. The page did not say where the node dials by default, and now does |

These were only read, and no fault was seen:

- **The queue.** A heartbeat that is heard ahead ends no log whose page is missing, and a sweep still wants that page.
- **Counting votes.** Only the bits that a seat gains are added, and no count can pass the roster's rows.
- **Lifts that rest.** An endorsement still looks at the present attacks, and a new lift holds the watermark back.
- **Silent seats' turns.** They change who claims, and not what is endorsed.
- **Expiry.** Each gap, and each merger of gaps, only makes entries seem younger.

**Not tried:** a node with changed code among real ones; receipts from a node whose pages are queued; a wrong date on real nodes; a pause of over 70 minutes; FlowSpec's limits, passwords and export over iBGP.
Since `68513d29` a node whose news waits can report 2 s, where it was 750 ms. Whether liars can cause that at most seats, with real links, was not tried.

## The changed tests

From `51db0d3c` on. Tests that are new, or only follow a signature, are left out. None was run for this.

| test | as strict? |
|---|---|
| `ExpiryTest.aSeatThatWasAwayForAWeek...` | **No.** It keeps 86 s in place of 2 days, and waits 3 minutes in place of 1. The old one cannot hold, as a node now deletes only by time that it has run. New cases hold that rule from both sides |
| `retention.py` | **No,** for that reason: 2 more minutes after the return. It also gives the spool up to 5 more at the end, so expired entries may stay on a disk for 20 minutes, and not 15 |
| `SizingCommandTest` | The same figures and 15%, but at 650 ms, where they were measured. **No measurement now holds the disk's estimate at the default of 400** |
| The rig's judge, `e2d019d1` | **More lenient, and fair.** It owes no block that the seats' own weights deny, and a late rig still fails. But the node's own word of being unwell turns the first on, and no test covers that |
| The plant `forget-idempotency-keys` | **Weaker.** Its 10 seeds of 5 nodes no longer catch it, so it runs 30 of 3 |
| Four plants that name another invariant | Yes. Each must still be caught |
| `count-forked-signers`, `count-only-writers` | Their patches had stopped applying, and have been fitted again |
| `CongestionTest` | Yes. It has a second seed, and the gap that four slow seats can cause is now 1,250 ms, from 1,500 |
| `MasksTest` | Stricter, with whole ballots and forkers. One check is looser: a vote may say that it certified more when it did not, which costs only time |
| `VotesFirstTest` | It went from 100 seats to 50 within the day, with as many pages for the full queue. Its second case now covers only a mesh with no certificate, so **no test there bounds a page's wait when most seats are late** |
| `OvertakenNodeTest` | Stricter. One case is no longer expected to fail, and its body is unchanged |
| `LinkBudgetTest`, `FeedRoutesTest`, `ClaimPaceTest`, `InquiriesTest`, `LateOutcomesTest`, `RetryAfterNewKeyTest` | Yes |
| `fresh-before-refill`, `log-tail-is-head`, `scripts/rolling-upgrade` | Yes. Only the set-up or the parsing changed |
| `scripts/upgrade` | Nearly. With a seat gone it runs `recover` twice, and ignores how the first ends |

## Limits

| new entry | verdict |
|---|---|
| A node that has seen nothing of a pause | **A bug,** the same as the one above. It had been a known issue, and only part of that was fixed. Moved |
| After a wrong date, searches call older entries expired | **A bug:** the node holds them, and the seats can say what they have deleted. By reading, `HistoryWriter` also deletes the record of decisions by the date. Moved, as expired-by-a-wrong-date |
| A node deletes later; what has expired cannot be compared; a thief with a seat backdates a pause | Limits. Each has two cases that look the same |
| Three entries on rosters, which came from the protocol's page | Left, though none names a test. One is doubtful: an acknowledged page stays disputed if the roster retires seats that marked it. While those seats are alive, the closing could carry their marks |
