# A hundred nodes on one machine

*Status: deleted design. Subject: speed.*

A node cost 0.29 core, so 100 filled 32 cores, and blocks waited for whichever node was behind. Figures
are from real processes on 32-core virtual machines, **one run each** unless more are shown. Their hosts were busy at times.

## Where the time went

`b244da4`, `burst --warmup 40 --seconds 30`, in thousandths of a core a node: the core thread 170,
compilers 48, API 31, disk 30, collector 24. The core thread waited for a processor 0.7 s of each second.
Its profile was flat, and in the rig most of it was spent by the page or message, not by the verdict.
That run had a p99 of 1,886 ms; the baseline had 15,074 ms and 235 late blocks, on a busier host.

## Options

One mesh ran `steady` while a throwaway patch changed its settings every 12 s; the last 9 s of each were
counted. Compiling dwindled as it went, and bouts of garbage collection spoilt the rows marked †.
*New* is a beat of 10 ms, bundles of 20 ms, and hurrying only within 1.6 points of the threshold.

| in order | p50 | p99, ms | pages/s | messages/s a node | idle, % |
|---|---|---|---|---|---|
| new † | 204 | 398 | 595 | 865 | 10 |
| old | 460 | 867 | 711 | 1,168 | 1 |
| new | 122 | 246 | 572 | 859 | 18 |
| a beat of 16 ms | 145 | 268 | 556 | 773 | 24 |
| a beat of 5 ms † | 202 | 374 | 590 | 907 | 7 |
| also hurrying for a prefix that heats up | 141 | 266 | 718 | 966 | 16 |
| from here on, slowing a third as much for queueing | 101 | 228 | 585 | 882 | 22 |
| an idle gap of 200 ms, not 250 | 110 | 215 | 666 | 970 | 20 |
| hurrying within 2.5 points | 118 | 226 | 659 | 920 | 20 |
| receipts and syncs not delayed (else by 100 and 2 ms) † | 169 | 323 | 584 | 898 | 16 |
| old † | 297 | 536 | 889 | 1,440 | 3 |

**Chosen:** a beat of 0.12 ms a seat, up to 12 ms; bundles of up to 20 ms in small cells; up to 120 seats,
hurrying only within 2.5 points (1.6 fits this benchmark's slow attacks too well); and no slowing for
the first 20 ms of queueing. Delaying receipts and syncs saved no CPU, so custody is as it was. The beat
applies to larger meshes too, where this study did not measure it.

An earlier trial, on a busy host, stayed saturated under all 14 settings (p99 0.8 to 4.3 s). Its beat
also rested while pages were waiting, which was a mistake.

## The result

    ./repmesh bench burst --nodes 100 --json

| | p50 | p99 | max | ack p99, ms | cores, mean | MiB, worst | CPU time withheld by the host, s |
|---|---|---|---|---|---|---|---|
| `baseline` | 348 | 1,417 | 2,091 | 594 | 0.284 | 279 | 20 |
| `e897a1f` | 126 | **250** | 366 | 344 | 0.222 | 289 | 1 |

The baseline met the busier host; its fair figure is [318 to 418 ms](baseline.md). The target is met
with no margin, once ([not again](#three-runs-each-in-turn)), and the gain includes the new collector. These are from just before that commit,
and kept every promise:

| `bench` | p50 | p99 | max, ms |
|---|---|---|---|
| `all-cross --nodes 30 --prefixes 400000` (403,199 blocks) | 158 | 3,197 | 4,722 |
| `burst --nodes 100 --warmup 20 --seconds 20` (8,748 at most in the warm-up) | 1,745 | 4,282 | 5,046 |
| `steady --nodes 30 --warmup 20 --seconds 25`, on 16 cores | 34 | 125 | 182 |
| `hot-prefix`, the same, on the other 16 | 36 | 155 | 220 |

A cold mesh does not collapse, but is slow. One pair of runs cannot tell whether the hot prefix's 30 ms
at p99 is noise.

## Three runs each, in turn

The same command, on `baseline` and `0c2cc21`, on one machine that ran nothing else. Its host was busy.

| in order | p50 | p99 | max | ack p99, ms | cores, mean | MiB, worst | CPU time withheld by the host, s | promises |
|---|---|---|---|---|---|---|---|---|
| `baseline` | 3,308 | 9,905 | 11,912 | 2,836 | 0.295 | 354 | 88 | **broken**: 30 late blocks |
| `0c2cc21` | 349 | 1,809 | 2,369 | 739 | 0.268 | 288 | 77 | kept |
| `baseline` | 281 | 540 | 771 | 472 | 0.294 | 275 | 10 | kept |
| `0c2cc21` | 324 | 1,106 | 1,645 | 694 | 0.270 | 290 | 50 | kept |
| `baseline` | 533 | 10,017 | 13,073 | 2,239 | 0.289 | 367 | 33 | **broken**: 35 late blocks, 1 missing, 1 lift late or missing |
| `0c2cc21` | 572 | 2,166 | 2,960 | 965 | 0.271 | 289 | 56 | kept |

**The target of 250 ms was missed in all three**, and the best single run was the baseline's, on the
quietest host. The medians are 1,809 and 9,905 ms, but the new one lies inside the baseline's range, so
these runs prove no gain in p99. They do show 8% less CPU, and that this version kept its promises with
50 to 77 s withheld, where the baseline broke them with 33 and 88. A node's mean was 0.27 core here and
0.22 on the quiet host, so a busy host seems to slow the cores as well as withhold them.

Not done: three runs on a quiet host, and `burst --console`, whose effect this noise would hide.

## Cellars for a hundred seats: a wrong guess

In the rig, keeping the evidence [on the disk](cold-evidence.md) from the start cut a node's pauses from about 22 ms to 7,
and its CPU by a tenth (one run each, on a busy machine). But it makes the end of a watch inexact, which a test of the
pool refused (`62cb770`). So `e52352c`, which also had [the new pace](patience.md), moved there only under load, at 16 MiB.
On real processes, in turn with `edd62c9`:

    ./repmesh bench burst --nodes 100 --warmup 80 --seconds 30 --seed 7 --json

| | p99, ms | p50 | cores, mean | MiB, mean | CPU time withheld by the host, s |
|---|---|---|---|---|---|
| `edd62c9` | 678; 2,194; 379 | 226; 724; 150 | 0.25; 0.27; 0.23 | 253 | 22; 353; 3 |
| `e52352c` | 3,186; 1,904; 2,611 | 266; 280; 176 | 0.25; 0.25; 0.24 | 355 | 7; 108; 3 |

It saved no CPU, and the tail was far worse. Probably all the nodes moved at once, each touching 100 MiB afresh and
compiling its pool again. `594732c` took it out. A hundred nodes on one machine will meet that move all the same,
some minutes into a long run; we have not timed it there.

## Against the baseline again

`./repmesh bench burst --nodes 100 --seed 11 --json`, in turn, on one machine that ran nothing else. Every promise was kept.

| in order | p50 | p99 | max | ack p99, ms | cores, mean | MiB, worst | CPU time withheld by the host, s |
|---|---|---|---|---|---|---|---|
| `baseline` | 1,472 | 3,625 | 5,513 | 1,049 | 0.294 | 292 | 37 |
| `91620d6` | 148 | **270** | 411 | 458 | 0.235 | 282 | 3 |
| `baseline` | 240 | 428 | 578 | 364 | 0.284 | 272 | 2 |
| `91620d6` | 144 | **249** | 329 | 456 | 0.231 | 282 | 2 |
| `baseline` | 225 | 387 | 517 | 340 | 0.288 | 272 | 3 |
| `91620d6` | 147 | **248** | 339 | 455 | 0.231 | 289 | 1 |

This time the host was quiet, but for the first run. The p99 is about 40% under the baseline's, on a fifth less CPU. The target of
250 ms was met twice, with no margin. Acknowledgements are 100 ms slower, since [idle pages are rarer](patience.md).
