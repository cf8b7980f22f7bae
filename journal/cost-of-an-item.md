# Where an item's microseconds go

*Status: stands. Subject: speed.*

## The problem

A node's work grows with the items that it hears: N each gap. An item was known to take about 95 µs, of which hearing it was 50 and the signature under 20. The aim was to account for the rest, and to halve it.
**It is accounted for, and the aim is missed: an item costs 10 to 20% less in the rig among 1,000, and 6% less among real nodes.** What halves a node among 3,000 is the longer default gap.

## Method

`bench rig --nodes 1000 --rate 10 --warmup 20 --seconds 70 --traffic steady`, which is 2,500 items a second. async-profiler sampled 30 s with `event=cpu-clock`, which has the kernel's frames. `ctimer` took only 250 samples a second there.

The machine was a Xeon VM of 32 cores at a load of 35 to 110. **The same build took 105 µs in one run and 137 in the next.** So the builds that are compared ran at the same time, on the same seven cores. Two copies of one trained build then differed by 3%, and untrained ones by more. Nodes that were pinned to a core each gave nothing usable.

## The account

Microseconds an item. "Before" is `70bb56d1`, and "after" is `525d6bfa`. The real nodes were 500, with 1,100 items a second, in one run of `514f5c06` and one of `d486afbd`. The second was more crowded, and had a quarter more claims and twice the checkpoints.

| | rig, `f155936a` | before | after | real, before | after |
|---|--:|--:|--:|--:|--:|
| RSA, in the library | 11.4 | 12.0 | 11.4 | 13.4 | 12.9 |
| Its padding, and finding the key | 4.7 | 4.4 | 3.1 | 6.3 | 4.2 |
| Decoding and hashing | 5.4 | 5.4 | 4.1 | 6.4 | 5.1 |
| Loading ahead | | | 2.5 | | 2.5 |
| The log's record: gaps, forks, budgets | 5.3 | 5.9 | 2.8 | 8.1 | 6.7 |
| The vote | 6.9 | 6.5 | 3.3 | 17.7 | 15.7 |
| The heartbeat's other sections | 5.1 | 4.3 | 2.3 | 6.1 | 5.6 |
| The mark | 4.3 | 3.3 | 2.0 | 4.0 | 3.3 |
| The page cache, and the spool's record | 4.5 | 4.6 | 3.6 | 4.3 | 3.8 |
| A holder's copy, and its index | 2.9 | 2.2 | 2.1 | 7.4 | 7.5 |
| Giving the receipt | 7.1 | 7.8 | 5.0 | 7.5 | 7.2 |
| The route: forwarding receipts, and taking its own | 8.3 | 8.4 | 6.9 | 11.8 | 10.9 |
| Relaying as a witness | 1.1 | 1.4 | 0.9 | 1.7 | 1.7 |
| Sweeps, and gossip's tick | 5.3 | 4.8 | 4.5 | 10.2 | 7.9 |
| Links: the kernel, TLS and Netty | 23.4 | 20.6 | 19.9 | 27.4 | 27.3 |
| Writing the spool and the receipts' list | 6.9 | 9.4 | 7.2 | 9.2 | 10.3 |
| **all** | **103** | **101** | **81** | **142** | **133** |

Filing is not in it, nor the collector, which takes about 12 more. Among 3,000 the sum is about 109, since less stays in the cache.

That run is the best of three. The other two had the main branch of a few commits later as "after". All three shared the machine with the test suite, and the rig was late in each:

| | `f155936a` | before | after |
|---|---|---|---|
| µs an item | 103; 117; 100 | 101; 96; 91 | 81; 86; 76 |
| the whole node, cores, with others' changes | 0.72; 0.72; 0.63 | 0.65; 0.65; 0.56 | 0.57; 0.63; 0.49 |

The rig fell 5 s behind beside the first "after", so that run was not judged. The other eight kept every promise. `f155936a` has no trained profiles, and no gap to set, so it was not run among 3,000 on so few cores.

These are all the other pairs:

| seats, gap | changes | before | after | the links, which did not change |
|---|---|--:|--:|---|
| 1,000, 400 ms | the first two changes | 127 | 122 | 28; 25 |
| 3,000, 600 ms, both late | the first three | 107 | 98 | 15; 15 |
| 3,000, 1 s | the first four | 119 | 116 | 18; 22 |
| 1,000, 400 ms | the first four | 111 | 105 | 19; 21 |
| 1,000, 400 ms, with the rig 3 and 11 s behind | all | 88 | 97 | 16; 21 |

## Each change

| change | commit | its own gain, one run each |
|---|---|---|
| A log keeps its parsed key, and digests are copied from a blank one | `8cb229f7` | 2 µs, in every later pair too |
| State by seat is in arrays, and is loaded ahead for a bundle or a round of receipts. Waiting receipts are packed, and equal sections decoded once | `62efc026` | 4 to 7. With only the loading switched off, 87.8 against 83.3 and 85.5 |
| Each entry of a vote is looked up once for all seats | `e0fad411` | **Not shown.** Among real nodes the vote fell by 2, with more claims. `VoteBenchmark`, which has no history, took 5.7 to 7.2 µs against 5.0 to 5.8 |
| The clock is read about 20 times for an item, not 30 | `6c198811` | About 0.5, by arithmetic |
| Ballots, offers and witnesses are loaded ahead | `525d6bfa` | The vote 7.3 to 5.7 among 3,000. The sum moved by 1, within the noise |

## The limit

On that machine, in a tight loop:

| | |
|---|--:|
| A load within 1 MB | 12 ns |
| **A load within 8 MB, or more** | **240 ns** |
| RSA with one key; with 3,000 in turn | 5.6; 8.6 µs |
| SHA-256 of 36 bytes; of 700 | 0.09; 0.6 µs |

So the shared cache is of no use to a guest there, and whatever is not among a core's last 2 MB costs as much as main memory.
With every miss hidden, an item would take 5.6 µs of RSA, 2.5 of hashes, at a guess 4 of decoding and rules, and the 12 that the kernel takes for its share of packets and syncs. That is 24, and the node takes over three times as much.
The largest parts of the difference are in libraries, which the core cannot load ahead: about 12 µs in Netty and the JDK's TLS, and 6 in RSA. No other part is over 5.

## What gained little or nothing

None of these was committed. One run each, beside the unchanged build.

| | result |
|---|---|
| RSA over `BigInteger`, with Barrett's reduction, so that the key is on the heap | 15.1 µs against 12.4 |
| Opening all of a bundle's signatures before hearing any | Nothing: a bundle has 4 items among 1,000 |
| The same over all the bundles of a turn | 100 against 105. But that work is then charged to no link, which [once starved a node](cost-at-3000-seats.md#a-wiped-node-does-not-catch-up). It would save 2% of a node |
| Turns 50 ms apart, not 25. **A wrong guess:** that each turn's cold code is much of it | 80 against 83 |
| Prefetching 512 bytes ahead of allocation | 81 against 83 |
| The JVM's usual limits on inlining | About 6%, for twice the compilers' time |
| **A wrong guess:** that loading ahead would hide nine tenths of the misses | It takes 2.5 µs and saves about 6. A log's last header is eight loads from its slot, and a bundle has few items to overlap |

## What a new design could gain

### Aggregated votes

BLS signatures on one message add up. A prototype with blst 2.2, through its binding for Node.js, took this CPU time, in three runs:

| | ms |
|---|--:|
| To sign a vote | 0.44 to 0.46 |
| To check one | 1.1 to 1.2 |
| A relay unpacks, adds and checks its cell's 75 | 4.0 |
| A node adds 40 cells' sums, and checks them against 3,000 keys | 4.9 to 5.2 |
| Twelve **different** pages under one sum | 5.7, which is 470 µs a page |

So pages cannot be aggregated: that is 40 times RSA. Votes could be, at about 5.5 ms a node for each claim. At four claims a second that is 22 mcore, and each further mask that seats vote for costs another check.
The votes in heartbeats cost a real node 16 µs an item, which is 47 mcore among 3,000 at a gap of 1 s.

The CPU saved is therefore small. The gain would be that votes no longer wait for pages, so that a long gap delays a block once and not twice, and that a certificate has 500 bytes and not a megabyte.
But a vote would have to be for a whole claim, a liar among a cell's 75 costs its relay 12 more checks to find, and the seat needs a third kind of key. It is not built.

### Fewer items

Only these remove whole rows of the account. By arithmetic, from the real nodes' column:

| | saves | costs |
|---|---|---|
| A gap of 1 s among 3,000, which is now the default | 60% of the items | The typical block comes 0.7 s later |
| Marks stated in heartbeats, in place of a receipt for each page | About 20 µs, and two fifths of the messages | A post waits for a checkpoint |
| Smaller groups in a sweep's sums. A real node is offered 70 to 79 kB a second, about seven times for each item | 3 µs at most | Longer questions. Not tried, since the rig's seats are never late |
