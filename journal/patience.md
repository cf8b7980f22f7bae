# Which verdicts hurry, and for how long they wait

*Status: deleted design. Subject: gossip.*

## The problem

At 3,000 seats the rig's p99 was 845 ms, though a plain fixed pace with the same number of pages had
[given 718](telling.md#when). So hurry was doing harm. At 100 seats the p99 was that of the wide attacks
(196 ms against 91 for the slow ones), which did not hurry at all.

A run of the rig takes minutes and a quiet machine. So we wrote a model: the benchmark's traffic, one
shared tally that hears each page after a fixed lag, and simulated time. With the old policy it gave
183 ms where the rig had 182 (100 seats), and 825 where it had 824 (3,000). Then we searched some
thousands of settings of three families of rules, in a throwaway version of the model. So of the rules that lost,
only the old one is in the history.

## Options

Simulated: p99 in ms, at about the same pages a second (590, 1,700, 2,400, and 4,200 to 4,700), seed 1.

| rule | 100 seats | 300 | 1,000 | 3,000 |
|---|---|---|---|---|
| the old one: at once within two points, from a budget two pages deep (`edd62c9`) | 185 | 242 | 502 | 825 |
| a fixed pace | 216 | 246 | 460 | 731 |
| a steady pace, cut short for a prefix that is near and moving; 12 numbers fitted to each size | 135 | 218 | | 619 |
| patience; 8 numbers fitted to each size | 109 | 137 | 352 | 643 |
| patience, with two classes of verdict and one set of numbers | 120 | 165 | 398 | 668 |
| **patience, with one class** (`411301b`) | **117** | **151** | **368** | **678** |

**Chosen: the last.** The fitted rules are up to a tenth better, on the one workload that they were
fitted to. This one has two ideas, and both follow from how much of its budget a reporter has spent.

- **An urgent verdict waits a little.** With the old rule the first urgent verdict spent the budget at
  once, and the next waited a whole gap. The p99 is set by the unlucky one. Now every urgent verdict waits
  about as long: nothing while pages are rare, and a whole gap once the budget is spent 6 s ahead. The
  wait settles by itself where the pages fit the budget. Often others block the prefix meanwhile, and the
  page is saved.
- **What counts as urgent narrows.** A prefix that gains while a verdict waits has more gains that nobody
  has told yet. A rested reporter suspects 50 times as much, and a spent one half as much. We found this
  from the fitted factor, which was 4 to 6 where the budget was ample and 1.5 where it was tight.

Idle pages are rarer too (250 a second in the mesh, not 400), since nothing urgent waits for them. That
makes a cold verdict's acknowledgement slower: up to 400 ms at 100 seats, where it was 250.

## On new traffic

The model as it is kept, with the real policy and seed 2. *Thin* keeps one prefix in 20, so that attacks
are few and most reporters are idle. It times only about 180 blocks, so its p99 is nearly its maximum.

    scripts/pace-model 3000 170 1 2      # seats, lag in ms, one prefix in so many, seed

| seats | lag | p50, p99 before | after | pages/s | thin: p99 before | after | pages/s |
|---|---|---|---|---|---|---|---|
| 30 | 20 | 24, 67 | 24, 63 | 446 → 328 | 68 | 65 | 402 → 253 |
| 100 | 50 | 62, 192 | 80, **115** | 563 → 563 | 218 | **91** | 407 → 274 |
| 300 | 80 | 174, 242 | 113, **160** | 1,653 → 1,641 | 353 | **208** | 469 → 384 |
| 1,000 | 110 | 330, 505 | 331, **381** | 2,300 → 2,289 | 1,238 | **268** | 781 → 1,114 |
| 3,000 | 170 | 540, 813 | 583, **690** | 4,201 → 4,196 | 954 | **410** | 2,521 → 3,206 |

**The price** is a worse median at 100 and 3,000 seats, and a higher peak when attacks begin: 10,400 pages
in one second at 3,000 seats, where it was 8,200. A mesh that is queueing sets a gap that no hurry shortens.

## Wrong guesses

- That a quiet mesh is the easy case. The old rule *missed the target* on thin traffic, which no benchmark
  had: a sudden attack had to be seen to heat up through pages that came every 2 s. Our first new rule,
  tuned on the busy traffic alone, was worse still (1,593 ms).
- That it pays to skip a page when a prefix rises so fast that it will cross anyway. Most searches kept that
  rule, and taking it out made the maximum better and the p99 no worse.
- One search gained much by spending a deep budget in a short run. Its "471 ms" took 6,000 pages a second.
- That the gain would show on one full machine. Against `edd62c9` it does not ([below](#on-real-sockets)).

## On real sockets

The rig, on 8-core VMs, one run each, on `0c2cc21` and a few hours later on `91620d6`:

    ./repmesh bench rig --nodes N --seconds 120 --warmup 60 --json

| seats | 100 | 300 | 1,000 | 2,000 | 3,000 |
|---|---|---|---|---|---|
| p50, p99 before | 60, 182 | 146, 216 | 276, 456 | 402, 660 | 503, 824 |
| after | 88, **138** | 87, **130** | 275, **348** | 402, **519** | 491, **695** |

In runs of 15 minutes at 3,000 seats, made at the same time, the p99 of a usual ten seconds fell from 798 ms to
622 and 644. But the p99 of a whole run is set by stalls, and was 1,330 before, and 790 and 2,097 after.
The new code had the slower VMs: a signature took 34 and 41 µs there, against 29.

With **100 real processes on one machine** the way to the last node takes 100 ms and has a long tail, which the
model leaves out. One run each of `bench burst --nodes 100 --warmup 80 --seconds 30 --seed 7`:

| | p50, p99 | slow attacks, p99 | wide ones | cores, mean |
|---|---|---|---|---|
| `edd62c9` | 118, 269 | 235 | 276 | 0.20 |
| `594732c`, which also collected garbage more often | 140, 304 | 313 | 270 | 0.22 |
| the same with a budget of 400 pages a second, not 600 | 199, 277 | 283 | 245 | 0.19 |

So there the rule gains nothing that these runs can show. Nor did it on [300 real nodes](second-core/real-machines.md),
whose machines were slower than the time before. We kept it for the larger meshes and for thin traffic.

**A larger budget** buys time: with 6,000 pages a second at 3,000 seats, the rig's median was 392 ms against 483, and its
first ten seconds had a p99 of 454 against 593. But the node took 0.86 core against 0.63, and fell behind more often: the whole
run's p99 was 1,660 against 1,189 (240 s each, on one VM, with a throwaway setting). The budget stays.
