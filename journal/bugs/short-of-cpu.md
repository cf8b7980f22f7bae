# short-of-cpu

**Found by** outside checks on crowded cores, and the runs of 300 and 1,000 nodes. The last also had events-differ-from-list.

**How it showed.** Nodes said `stale`, lifted late and gave 503s. At size there were also missing and false blocks, and lists that differed from the events.

**Cause.** Only a fresh node lifts, and a post has 5 s. The missing and false blocks [were at nodes that said `stale`](../full-size.md#the-wrong-answers-of-runs-2-7-and-8), and the lists are put down to [a race in the driver](../full-size.md#two-races-in-the-driver).

**Fix.** None. A stale node that lifted by its own tally could be misled by accusations that it has yet to hear.

**Test.** `OverloadedMeshTest`, for the late lifts. `check.py starved --nodes 20` was played once on three cores, where it then stops all nodes for nine tenths of the time. It broke no promise: no false block in 840 cases, no false lift in 1,230, and all 20 copies kept from events equalled their lists. The large meshes have not been run again.

**Cost.** None.

**Later.** On starved nodes, [the wrong answers of fresh ones](../trying-blocks-and-floods.md#short-of-cpu) all came from counting a verdict before its 200.

## The missing and false blocks of a collapse

One run of 100 nodes [collapsed with 1 missing and 11 false blocks](../cost-after-the-relay.md#a-hundred-real-nodes), and its record was not kept. Three starved runs at `01df880a` had the same:

| run | p99 of a post | missing, false | of those at a node that said `fresh` | the same, counted from the 200 |
|---|--:|---|---|---|
| `burst --nodes 22 --warmup 22 --seconds 70`, on 4 cores | 78 s | 1, 9 | 1, 0 | 0, 0 |
| the same with seed 2, on 3 cores | 77 s | 2, 27 | 2, 8 | 0, 0 |
| `rig --nodes 1000`, with 0.12 core for 50 s | 53 s | 23, 10 | 0, 0 | 0, 0 |

All were prefixes that are blocked and then cleared. A block is **missing** when it and its lift reach a node together, so the node never shows it. It is **false** when it comes after the clears were sent, and the lift later still.
Counted from the 200, no late block or lift was at a fresh node either. No node blocked a prefix twice, and at the end all nodes of a run had the same list.

Every report now has these counts, as `at_fresh_nodes` and `at_fresh_nodes_from_200`. Nodes are asked once a second, so a shorter spell of `fresh` can be missed, and one that gives no answer in 3 s counts as not fresh.

[Congestion control](../congestion.md) has since made such a mesh later by less.

## A node that is slow to say stale

In [one run of `burst --nodes 7`](../votes-first.md#runs), with a node held by signals to 40% of its CPU, the count from the 200 was 6 blocks and a lift. Its polls were not kept.
So we played it six times at 36% or 40%, with three seeds, on a crowded machine. A copy of the driver kept each question and answer of that node, and asked again 0.4 s after each. It also judged once more with **every** verdict counted from its 200.

| run | the judge's count | with every 200 | the longest that a `fresh` answer lacked what a prompt node showed |
|---|--:|--:|--:|
| four of them | 0 | 0 | 7.5 s |
| 36%, seed 1 | 11 | 0 | 6.6 s |
| 40%, seed 3 | 17 | 0 | 6.7 s |

In the first of those two, the deadlines fell between 67.3 and 67.7 s. The node last said `fresh` at 65.2 s. Its next answer was `stale`, and took 3 s. In the second they began at 72.2 s, and it last said `fresh` at 69.2 s.

The judge errs in three ways, all against the node:

- It takes a node for `fresh` until a second before its next answer. A starved node's answers are up to 4 s apart.
- It keeps the time of a 200 only if that took over 3 s. Other verdicts count from when they were due.
- Outside a node's spells of not being `fresh`, it keeps one timeline for the whole host. So the second run blamed a prompt node, which had the block after a second.

The judge is unchanged, since each cure makes it count less, and the second needs every 200 in the recording. The first run fits the first two errors, but that cannot be shown without its polls.
