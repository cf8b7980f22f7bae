# Reading the tests a third time

*Status: a check. Subject: testing.*

**Problem.** A fault test may be replaced only by one as strict. A model that wrote none of the changes read those from `229d5bd3` to `51db0d3c`, so every verdict here is model-labelled.
It read the changed tests, judges, liars, rig, limits and switches. It ran no test, and did not read the code behind the tables of time. This page says what it found, and not what has been mended since.

## What has become weaker

| what | how |
|---|---|
| The plants `count-forked-signers` and `fresh-without-the-claims` | Their patches no longer apply, as the counting of votes was rewritten. The other 45 apply. The first is what shows that `weightless-liars` can fail, and that scenario has changed too |
| `at_fresh_nodes` and `at_fresh_nodes_from_200`, which are new | A node counts as not fresh if its status takes over 3 s or fails, and for a second or more on each side of that. So an overloaded node that says `fresh` late is not counted. Both are lower bounds, just in the runs for which they are quoted. Each event has a `stale` mark of its own, which they do not use |
| Lying witnesses | `WitnessLies` and `Tampering` turn compact items into whole ones, so the simulator's lying relays do not send the form that real bundles have. `HostileFrames` does make compact items |
| `FuzzSignatures` | It charges the check of each run key once for good. A real verifier remembers two keys of an owner |
| `CongestionTest`, which is new | It uses one seed. Before `6731f0b0` its first case was reported to fail on 6 of 12 seeds. [Its page](congestion.md) gives no such count since |

## The benchmark's judge

What makes a breach is unchanged, and so are the traffic and the times.

- `49a7162c` only explains breaches. Its second pass, which counts from the 200, cannot make a run `ok`.
- `f8526edc` moved the reference's rules to `PrefixReference` unchanged. Eight shares are merged by time, so only the order within a millisecond can differ. One small case tests the merge.
- `51db0d3c` takes the spans of freshness later, when the events are taken. That is right, and can only lower the two explanations. It followed a run that showed breaches at fresh nodes, and has no test.

## The rig

Every seat has a modulus of its own, of 2,048 bits, under the library's scheme. The node does the full check, and the small factors save it nothing. Compact bundles, gathered receipts and shared records copy what real seats now do.
Seats sign every 400 ms, so the node gets more items than at `44783acd`. They never lengthen that gap, which is harder than a real mesh.

**It is still kinder than real peers.** All its seats send the same vote, which is the best case for counting equal votes once (`ded35a80`). None pulls, restarts or changes its run key, and none sees a guest.
[The large runs](large-runs.md) collapsed on just such work. So `docs/benchmark.md` overstates it with "measures a typical node's cost well": the cost is a lower bound too.
The rig's figure for one signature's check is now of RSA under a known run key, and no longer of Ed25519.

## Fair successors

| test | why |
|---|---|
| `weightless-liars` | Six seats of 11 cannot sign a closing, so the old script asked for what the design refuses. The roster is forced only then, and no check is relaxed for it |
| `OvertakenNodeTest` | Six spells must all end in 20 s. Five quorums must all be found, of which at least one was skipped. The limits are the same |
| `ClaimPaceTest` | Its bound rose from 12 to 15 once 13 was seen, so it is fitted and not a prediction. It was new and had never passed. The bound of 24 claims, which the old code misses by far, stands |
| `PagePaceTest`, `TimingTest`, `RelayTest`, `LookaheadVerifierTest`, `PostingTest`, `X25519TaggingTest`, `ItemSumsTest` | They follow a rule or format that was replaced. `RunKeyTest` is wider than the verifier's old test |
| `retention.py` | It now searches the returning node's spool 15 minutes later, and also waits for that node's 410 |
| `MasksTest`, `BackdatedClaimsTest`, `RoomForLiarsTest`, `ExpiryTest`, and the gap in `CongestionTest` | Stricter |

## Limits

| limit | verdict |
|---|---|
| "Memory holds one flood, and not two" | **A trade-off, and still a known issue.** Refusing posts is a real gain. But [its own page](refusing-before-dropping.md) says that half the quota or twice the memory cures the rest, and the dropped verdicts are still on disk. A cut needs no liar at all. "They lose nothing" also assumes that all hear a post in 10 s, and the large runs were later than that. No test fills the memory by a cut or in a late mesh. Yet evidence-fills has left the known issues, and the row of promise 2 |
| "A lifted prefix can be blocked again late" | **A bug.** Up to 4 minutes breaks promise 2. It names no two situations that look the same, and no test. Since fixed: a renewal from before a lift is tallied again at each new verdict |
| "A node that restarts during a pause can pause an older block" | **A bug.** A restart ends a block's enforcement, and a saved beginning would cure it. It names no test |
| "A retention goes by the mesh's time" | Fair for clocks that all agree. That a machine from an old snapshot needs a new key is a choice, with no reason given |

## Switches

The early tier and the enforcers say what they gain, why they are off, and their journal pages. Two new ones do not:

- `log_retention_days`, in `LogRetention`, has none of the three. Its page is [retention](retention.md).
- `page_gap_ms` has its gain and price in `deploy/repmesh.toml`, with no number. Neither that nor `PagePace` names a journal page.
