# Logs on nodes that are short of CPU

*Status: stands. Subject: overload.*

## Polls of marks

[In the rig](hearing-everything.md#a-slow-node-makes-itself-more-work) a late node sent 870 to 2,500 questions for marks a second. By reading: each time that it turned fresh it polled 72 seats about each log that it keeps,
and a poll asked again in every tick. Now the author's next heartbeat says where its log ends, so a return usually asks nobody. Polls for upkeep share 200 questions a second, and repeat ever more seldom.
Lines are reviewed 64 to a tick, and a checkpoint's final rows are not counted again. `PollCostTest` holds the first two. No gain was measured apart in the rig.

## Posts (V3)

Twenty cold nodes on six cores answered 76 to 164 posts with 503, where the second core answered all. That core has one page in flight, so it batches more as it slows down.
The third had four, sent each again after 400 ms, and searched for pages that were in its own sockets.

It reproduces in memory: 20 seats post twice a second for 20 s, and each frame takes its reader so many milliseconds. Each cell is one seeded run: the posts of 800 that failed, and the mean wait.

| | 8 ms | 10 ms | 14 ms | 18 ms |
|---|---|---|---|---|
| before | 0, 0.4 s | 77, 1.6 s | 706, 3.8 s | |
| pages follow the pace of storing, and none is resent within 2 s on a live link | | 0, 1.0 s | 551, 3.5 s | |
| and a node that is behind neither resends nor widens a search, and a held log waits 2 s for gossip | | 0, 0.7 s | 0, 1.2 s | 0, 2.4 s |

The last row also has the test's links report their backlog, which turns on gossip's own rule for being behind. So its gain is not these changes' alone. Without the pace, it fails no post at 14 ms, but some at 17.
The pace is twice what storing takes beyond 400 ms, up to 1.5 s. A healthy mesh never meets it, and a page of 5,000 entries does not wait. It goes by whole pages and not by single receipts, which slow liars could delay.
Sweeps and offers were over half of all frames before any node was late.

On real processes that was not enough: with three liars, 20 nodes on six cores still refused about 12% of their posts, at 0.28 core each.
In a profile of that run, 8% of the thread was repair asking for first missing pages, each a walk through the journal. That is now a look-up.

My one run on real processes, before the change, failed as reported. It got 2.2 cores of its six, so I timed nothing there.
