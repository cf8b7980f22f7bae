# Public holders, and an exact count of marks

*Status: partly replaced by [receipts-through-the-relay](receipts-through-the-relay.md). Subject: logs.*

At 3,000 seats a page was acknowledged on about 59 disks and 180 marks, and 599 seats may lie. Both rested on a private draw, which any reader can uncover: [L6](bugs/l6-keepers-that-are-captured.md) and [sample-ack](bugs/sample-ack.md).
If at most f seats hold a page, the attacker takes just those. So three honest copies take f + 3 seats, and nothing cheaper exists.

## The rule

Each log has a public order of all seats. The first f + 3, and an eighth more, keep the whole log, and repair it without being told. A page is acknowledged on f + 3 copies, and its marks are counted over all seats.
Up to 65 seats the witnesses are already that many. The odds, the sample and the volunteers are gone.

| choice | not chosen | why |
|---|---|---|
| The order is by distance on a ring | A hash of log and seat | Distance is mutual, so a node needs about 2,050 links and not 2,700. Each node finds its own duties in N steps, not N² |
| A new key keeps its seat's place | A place by key | A key that is replaced on a sound disk would fetch 677 other logs |
| An eighth more holders than needed | Exactly f + 3 | Every page would wait for the slowest of 602, and one of them is always down |
| Stand-ins only once a page has its marks | On any timeout | An overload would double the copies |
| f more stand-ins after the second timeout | One for each silent seat | Liars who sit next in the order could cost a round for each 76 of them |
| A receipt over each link | Receipts gathered by each cell's witness | A witness can lie, so each mark would need a signature, 2,800 more to check each second, or a key for each pair of seats. Not built |
| | Acknowledge when the page is final | It takes a checkpoint and a heartbeat, which is seconds even among three seats. Not built |

## What it costs

`./repmesh bench rig --nodes 3000 --warmup 10 --seconds 15 --json`, three runs each on 32 idle cores, with 1,800 marks needed. Every run kept every promise. In the first run of each new column the rig itself ran late.

| figure | before (`9324ebbe`) | a page each 0.65 s | a page each 1.3 s (kept) |
|---|---|---|---|
| p50 to `block`, ms | 1,190; 1,135; 1,110 | 4,052; 2,854; 1,894 | 3,758; 1,590; 1,516 |
| p99 to `block`, ms | 1,693; 1,557; 1,456 | 7,598; 4,213; 2,644 | 6,664; 2,390; 2,125 |
| p99 to acknowledged, ms | 978; 971; 901 | 4,488; 2,062; 1,973 | 2,147; 2,129; 1,665 |
| cores | 1.42; 1.52; 1.37 | 1.57; 1.59; 1.61 | 1.64; 1.53; 1.55 |
| Mbit/s out | 52; 52; 52 | 76; 76; 81 | 69; 67; 69 |
| TCP segments a second | 3,100; 3,300; 3,300 | 8,700; 9,900; 10,300 | 5,500; 6,200; 6,300 |
| MB/s written | 1.5; 1.5; 1.3 | 7.1; 7.5; 7.5 | 7.6; 7.0; 7.1 |

At the old pace the core's thread was full. In a profile at 2,200 seats, links took 22% of it, storing 11%, and counting marks again at each receipt 4%.
Nearly all of that is per frame, so above 1,500 seats authors now sign fewer and larger pages. That alone would have saved little, since a link that is quiet for a second sent a keep-alive. That period now follows the pages'.

Later runs at 3,000 seats:

| run | commit | p99 to `block`, ms | p99 to acknowledged, ms |
|---|---|---|---|
| the same, three times | `e4294dd2` | 2,166; 2,057; 2,556 | 1,708; 1,752; 1,986 |
| the same, once, on a busy host | `3493b9be` | 4,129 | 2,476 |
| `--warmup 30 --seconds 120 --traffic crash-at-peak`, once; the rig ran late | `8f4dfc5b`, with 1,800 marks | 4,994 | 2,945 |

**A node that has fallen behind now takes longer to catch up.** Held to 0.3 core for 15 s, it was whole and writable again after 23 s at `9324ebbe`, in one run. Now that took 59, 65 and 69 s, and once, on a busy host, over two minutes.
The rig ran late in those four. Blocks that were due from 5 s before the stretch's end took under 9 s, and one run missed a block that was due just before it began. Repair was no storm, at 22 questions a second or fewer. Too little slack on the core's thread was the likely cause. [The trace](slow-node-at-size.md) found that and two more.

A node keeps 11 times as many logs at 3,000 seats, 155 GiB a day, and a search for late outcomes reads as much more. A poll of marks asks every seat, where it asked 296.
An author or a guest needs about 2,000 links before its first acknowledgement. No real mesh of over 100 nodes has run this rule.

## What it leaves

All f liars and three lost disks still lose a page that only f + 3 seats have. Once repair has run, it takes 78 disks at 3,000 seats.
A holder that is down for good is replaced when its seat is retired or gets a new key, and not before.
