# A node that starts under load

*Status: stands. Subject: overload.*

## The problem

[A wiped node among 3,000](cost-at-3000-seats.md#a-wiped-node-does-not-catch-up) failed five runs of five on a crowded host, and [a site among 300](full-size.md) pulled thousands of needless items a second.
Each such collapse had got a rule of its own: [behind](late-node.md), congested, and exceptions to both. We took the rules for the cause. Two of the largest causes were beneath them.

## What a trace showed

A scratch build printed, every 2 s, the age of the heartbeats, the backlog, and the bytes and time of each kind of frame. Profiles had shown none of this.

| seen | cause | cure |
|---|---|---|
| No backlog, at a node that was 6 s late | Under load each socket is read 8 KiB a turn, so the queue drained while the sockets held the rest. Every rule then let go at once | A turn that reads its fill counts as a backlog |
| Most links under 1 s late, and some 18 s | Bundles are heard together in the poll, and cost their links only the decoding. By reading, a link with one frame of 5 ms then waits for about 150 frames of each other link | Each frame also pays its share of the poll |
| No history for 6 s after the first certificate | By reading, a range of 512 KiB came at those 8 KiB a turn. The second core's exception for urgent answers had been lost | An urgent frame is read in large pieces |
| 6 s late after the first 7 s | Cold code reads about half of what comes, and warm code has little to spare | It skips ahead: see below |
| Among 300, 88% of a refill came by pulls | Nodes offer what they refill | A node that is out of touch leaves such pages to its own refill |

## What was chosen

- **Rounds.** A node asks once a tick, but while frames wait only once it has read up to its last round. That replaces "congested", and nothing stops altogether.
- **Skipping ahead.** Until its refill is done a node's tallies count for nothing, and `fresh` needs only the newest heartbeats. So it drops most late items, and the refill brings their pages.
- **Upkeep** gets one search a second while the node is behind, and asks linked seats first.

**One mode is left, and the protocol's text is longer, not shorter.** These were rejected by reading:

| option | why not |
|---|---|
| One window of open questions, clocked by their answers | Links take turns, so an answer overtakes the relays that came before it. A prompt answer says nothing of the reading |
| A budget of bytes for all that is asked | Liars' offers would use it up |
| Offers and pulls as bulk frames | A flood would then slow every node's sweeps |

## The rig, on a crowded host

`bench rig --nodes 3000 --warmup 40 --seconds 70 --wipe-at 10`, on 8 cores of a shared VM at a load of 55 to 110, with a profiler. One run each, and each row includes those above.
Times are from the node's start, about 3 s after the kill. The host's load varied too much to rank the last three rows.

| with | first fresh | then | most links |
|---|---|---|---|
| rounds and upkeep | 26 s | stale nine times more | 1,090 |
| the sockets' backlog, the poll's share, and fewer lists for unknown cursors | 6 s | stale for 9 s more, and still 2 s late after 50 s | 840 |
| skipping all items over 2 s old | 12 s | stayed fresh; p99 3.3 s. 15.5 s from the kill failed the run, and nothing else did | 710 |
| but one of each log is taken in as long as it is late | 6 s | stayed fresh until we stopped it, at 40 s | 790 |

Skipping all that is late starved the busiest links, which never got under 2 s, so W heartbeats took 8 s.
With `--seconds 150 --wipe-at 50` that build was fresh after 14 s and stayed so. It was stopped unjudged, and led to the cure for urgent frames, which was not measured alone.

## The rig, on a quiet host

`--warmup 45 --seconds 40 --wipe-at 5`, on 8 cores of a fresh 32-core AMD EPYC VM, beside three other rigs. Each pair ran in turn, and every run kept every promise.

| build | from the kill to fresh, s | p99, s |
|---|---|---|
| before, `95dbc3a7` | 8.1, 7.0, 9.8 | 2.6, 3.3, 5.9 |
| after, `e85e9f44` | 5.8, 5.4, 6.5 | 1.6, 1.5, 1.5 |
| the second core, `33831a28` | 13.4, 6.6, 7.3 | 2.4, 1.1, 1.4 |
| after, `584e5f1c` | 4.9, 6.8, 6.0 | 1.6, 1.5, 1.5 |

**So on a quiet host, with so short a past, the old code passed too.** The builds also differ in [the compiler's flags](crowded-cores.md), whose share was not measured apart.

## Simulated time

`SlowNodeTest`'s site that starts, three seeds. About 2,400 kB come unasked.

| rules | pulled, kB | refilled, kB |
|---|---|---|
| behind and congested | 2,921, 835, 623 | 1,066, 711, 636 |
| rounds | 955, 205, 944 | 546, 433, 357 |
| and skipping ahead | 140, 98, 188 | 558, 618, 493 |

A mesh that stayed a little behind used to stop its sweeps, and so turned stale. But sweeps take the CPU that receipts need.
`SlowMeshTest`'s load, eight seeds, of 800 posts and 800 looks at a node:

| while behind, a sweep | posts not acknowledged | looks that found it stale |
|---|---|---|
| never, as before | 0 | 433 to 435 |
| in each round | 2 to 87 | 21 to 187 |
| every 2 s | 0 to 15 | 1 to 63 |
| every lag² / 500 ms, from 2 to 10 s | 0 | 0 to 135 |
| every lag² / 750 ms, from 1 to 10 s, and the last few partners get only 2 s. **Chosen** | 0 | 0 to 5 |

It has a price. With frames 18% dearer, the mesh is stale by any of the first four rules, and the fourth failed 209 to 484 posts where the first failed 2 to 219. The last was not run there.

## Wrong guesses

- That a log which the relay has not moved for 4.5 s is withheld. The busiest honest links wait longer, and pulling their items kept a slow node late.
- That a node which is 8 s late may as well pull again. In two seeds of three it then did not catch up.

## What is left

- **The refill gets only spare time, and takes minutes.** On the crowded host it brought about 700 pages a second under load and 4,500 without, so 150 s of evidence were whole after 268 s. Until then the node endorses nothing, and after a restart of all nobody is fresh.
  A page that its successor's hash vouches for needs no signature check, but could then not be served unchecked. Evidence kept on the disk would end the refill after a restart. Neither was tried.
- Liars who hold most of a node's cell and fill its CPU can [keep it late](review-of-the-last-rules.md#open).
- A first start in the rig fetches the roster's proof, of 360 kB, dozens of times.
