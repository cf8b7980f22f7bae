# What a node costs among 3,000, and what it could

*Status: stands. Subject: speed.*

## The problem

A node took 1.5 cores, its own thread had no slack, and [no run of 12 minutes had passed](three-thousand-seats.md#runs). The aims were 0.35 core, 0.8 s, 1.5 GiB and 35 Mbit/s.
**Such runs now keep every promise. Every aim is missed, and the total CPU has hardly moved.** What was gained is slack on the core's thread.

## The roofline

| | least | why | now |
|---|---|---|---|
| signatures | 0.16 to 0.21 core | 4,600 a second at 34 to 46 µs; [0.05 with RSA](page-keys.md) | 0.26 |
| filing | 0.05 | three cache lines for each of 450,000 verdicts, at 37 ns when the misses overlap | 0.15 |
| sockets and TLS | 0.07 | the prototype's figure | 0.09 |
| hashing and decoding | 0.005 | 9 ns a verdict in the prototype | 0.04 |
| tallies | 0.03 | the prototype's | 0.06 to 0.13 |
| scoring | not worked out | each confirmation is held against each accuser | 0.03 to 0.22 |
| votes, marks, offers, ticks, storing | not worked out | no item over 0.03 | 0.3 |
| HTTP | not worked out | the benchmark's posts and reads | 0.06 to 0.10 |
| the collector | 0 | | 0.05 to 0.20 |
| time to enforce, p99 | 0.7 s | a page each 650 ms, and a bundle each 110 | 0.73 to 0.86 |
| time to a certified block, p99 | 1.3 s | also a turn of 250 ms, and 40% of a round of heartbeats and its relay. A liar's turn adds one more | 1.42 |
| traffic | 27 Mbit/s | entries 24.3, signatures 2.4 | 45 to 48 |
| memory | 1.3 GB | the prototype's, at 4 bytes a verdict | 2.6 GiB live, 3.4 resident |

The known parts alone come to 0.32 to 0.37 core, so 0.35 is out of reach on this machine with Ed25519. A certified block in 0.8 s needs about twice the pages, and so twice the signatures.

## Method

`bench rig --nodes 3000` on 8 cores of a shared 32-core AMD EPYC VM, at a load of 40 to 150. Frames are from async-profiler, over 20 s, in cores.
The same work costs up to twice as much in one run as in another: a signature took 46 to 85 µs. Changes went in by batches, so a row shows its own frames, from one run on each side.

## What each change gained

| change | before | after |
|---|---|---|
| A page's entries are one array, with a short way for IPv4 (decoding) | 0.028 to 0.033 | 0.009 to 0.014 |
| Filing takes that array, and the record that it loaded ahead | 0.176 | 0.14 |
| Repeats are dropped without a sort, and from 3 N verdicts on | 0.029 | 0.014 |
| An endorsement asks only whether there is a quorum since, and tallies have tight loops | 0.048 to 0.099 | under 0.009 |
| Equal votes are read once | 0.030 | under 0.009 |
| Lifts read a packed index of the logs | 0.028 | 0.009 |
| No tree for the seats' terms and policies | 0.021 | under 0.012 |
| Confirmations are filed by the worker (moved) | 0.022 to 0.037 | 0.016, on the worker |
| A third thread for signatures, and 48 bundles together (moved; the core's share) | 0.077 to 0.107 | 0.031 |
| Cached pages in reused segments, smaller cards, more room for the young heap (time paused, minutes 1 to 3) | 9 to 12% | 5 to 7% |
| A byte less for each entry, and 32 for each relayed page (Mbit/s, fresh VM) | 50 | 45 |
| All of the last five, and one step a tick while frames wait (ticks behind, of 8 a second, in whole runs) | 3.0 | 0.8 |

Not measured apart: unchanged opinions are not written, the hash's provider is remembered, and a chain of one chunk is not loaded to trim it.

Three collector threads, with a heap that grows sooner, took the pauses to 3 to 4%. That is left out, since crowded small meshes were not measured with it.
The default inlining and trap limits file a verdict in 290 ns against 341, side by side.

## Wrong guesses

- **That the rows above would add up.** They come to about 0.3 core on the crowded host. On a fresh VM the gain is under 0.1, and within the noise.
  Part of it is that a node which is behind scores nothing: once it was not, scoring took up to 0.22 where it had shown 0.03. The builds also differ in all else that changed between them.
- **That the slabs' headers fight for one cache set.** Slabs of 128 MiB filed in 351 ns against 341.
- **That the late start of the optimising compiler slows a warm node.** Filing took 334 ns against 331.
- **That cached pages could simply be kept encoded.** A late node then hashed a page for each offer: 0.03 core, and a lever for liars. The signed head is now kept in front.
- **That evidence was far from its cap of 2.5 GiB.** The live heap reaches 2.6 GiB under the benchmark's load. The cap is now 4 GiB, in a heap of 6.

## Runs

`bench rig --nodes 3000 --seconds 720`, on the crowded host. The rig was not quite prompt in any, which adds to the times.

| build | p50, p99, max, s | cores | GiB | Mbit/s in | promises |
|---|---|---|---|---|---|
| near `31878344`, with a profiler | 1.36, 2.77, 4.5 | 1.56 | 3.7 | 53 | kept |
| `8fe317f6` | 1.18, 2.62, 3.9 | 1.52 | 3.4 | 48 | kept |
| `25ea3e2c` | 1.09, 1.71, 3.3 | 1.28 | 3.5 | 47 | kept |

In the second, the median of the p99s of each 10 s was 1.72 s. A build between the two went stale for 20 s when the host's load reached 150, and recovered. That run was stopped unjudged.

With `--warmup 70 --seconds 30 --traffic steady`, three rounds in turn on a fresh 32-core VM, two rigs at a time. In the first round it waited 725 and 295 CPU seconds for its host.

| build | cores | p99, s | promises |
|---|---|---|---|
| `1a1eca8a`, both rigs | 1.35, 1.32; 1.15, 1.18; 1.09, 1.08 | 3.6, 4.7; 1.43, 1.40; 1.43, 1.65 | broken in the first round, by late lifts; kept |
| `8fe317f6` with `df7967cf` | 1.23; 1.08; 1.05 | 1.42; 1.42; 1.44 | kept |

## Other traffic, and the second core

`bench rig --nodes 3000 --warmup 45 --seconds 40`, seed 1, four rigs at a time on 8 cores each of a fresh 32-core AMD EPYC VM. Three runs of each; costs are medians. No evidence expires in so short a run.
The second core ran in turn with `584e5f1c`. Its rig was late in every run, which counts against it, and in the first the VM waited 43 CPU seconds for its host.

| traffic | build | p99, s | p99 to enforce, s | cores | MiB | Mbit/s in | promises |
|---|---|---|---|---|---|---|---|
| `burst` | `584e5f1c` | 1.71, 1.58, 1.59 | 0.70 | 1.08 | 1,252 | 46 | kept |
| | `33831a28` | 2.98, 1.07, 1.21 | | 1.06 | 397 | 13 | kept |
| `--withhold` | `584e5f1c` | 1.55, 1.54, 1.54 | 0.74 | 1.06 | 1,256 | 46 | kept |
| | `33831a28` | 2.03, 1.05, 1.31 | | 1.10 | 389 | 14 | kept |
| `--zipf 0.7` | `584e5f1c` | 1.59, 1.42, 1.48 | 0.72 | 1.09 | 1,348 | 46 | kept |
| | `33831a28` | 2.17, 1.01, 1.10 | | 1.03 | 383 | 13 | kept |
| `hot-prefix` | `e85e9f44` | 1.43, 1.39, 1.37 | 0.70 | 0.97 | 1,052 | 43 | kept |
| | `95dbc3a7`, in turn | 1.50, 1.46, 1.57 | 0.76 | 1.02 | 1,058 | 43 | kept |
| `all-cross` | `e85e9f44` | 1.54, 1.48, 1.45 | 0.71 | 1.06 | 1,208 | 45 | kept |
| | `95dbc3a7` | 1.49, 1.47, 1.63 | 0.75 | 1.11 | 1,197 | 46 | kept |
| `--flood 1000 --keep-warm`, 75 s | `e85e9f44` | 1.43, 1.45, 1.48 | 0.71 | 1.39 | 6,343 | 75 | **broken:** 2, 6 and 6 lifts late or missing |
| | `95dbc3a7` | 3.08, 1.44, not judged in time | | 1.42 | 6,183 | 76 | **broken:** 1 and 3 |

So a block is enforced sooner than the second core's, and in two runs of three certified later. The CPU is the same, and memory and traffic are three times as much.

One run each of `584e5f1c` shared its cores with other work. `all-cross` kept every promise at a p99 of 4.4 s, and so did a flood of 45 s, at 3.4 s.
`hot-prefix` broke them, with 778 late blocks, while the rig itself was 14 s behind.

**The flood's late lifts are not traced.** Its evidence was at the cap by then, as far as the memory shows. At 300 seats, with the cap lowered to 300 MiB, one such run kept every promise, though one block took 8.6 s.

## A wiped node does not catch up

[It does now.](starting-under-load.md)

In three runs with `--wipe-at` on the crowded host, the node took about 24 s to hold the history, and was stale, without its evidence, when we stopped it after 60 to 100 s.
Its code is cold, it makes 1,600 to 2,100 links, asks for as many marks and proofs, and its ticks take as long as its frames. `PullQueue.prune` alone took up to 0.11 core.
It was behind in only half to two thirds of its ticks, and pulled in the rest. `df7967cf` let items that were pulled first keep it behind. That did not help, and is taken out.

Two more runs also had early forms of the rule for congestion, and of the cheaper walk of fetched ancestors. Both failed.

| with | the host | outcome |
|---|---|---|
| no frame does another link's work | load 68, and builds on the rig's cores | fresh after 66 s, once the load had ended. Stopped unjudged |
| also: for its first 15 ms a seat, a node is behind whatever the relay has moved | load 26 | fresh 23 s after the kill, and then stale five times more. 6 late blocks and 5 late lifts; none missing, false, or wrong when fresh |

The first mends a fault found by reading: the link whose bundle completed a batch paid for all 48 with its place in line, and could starve for seconds. Going from 16 to 48 had made that worse.
**Neither change is shown to help.** The second run had a quieter host and less to fetch, and the node still made 1,900 links and got 102,000 items that it did not need.

## Floods: no rule costs only the flooder

599 liars at their quota have 390 million verdicts in evidence. Even shared among them, at 6 bytes, that is 2.4 GB. And each can write just what the busiest honest seat does, on prefixes of its own.

| rule | the same at every node? | cost |
|---|---|---|
| Today: past the cap, those who take most lose their oldest minutes | no | |
| A certified time for each seat, before which its verdicts count nowhere | yes | liars who stay just under the busiest honest seats make those lose verdicts first |
| A certified debt for a seat whose verdicts take over 16 MiB, and only weightless seats lose any | yes | room for 9.4 GiB more, and it sinks an honest seat that names 180 one-off prefixes a second for a whole life, as under a real attack |
| Move the largest seats' verdicts to the node's disk, and read them back for a prefix that the rest bring to 1% | yes, and nothing is lost | a sorted store on disk. Liars can bring prefixes to 1%, so the 2.4 GB stay |

None is built. The last is the one to try. `EvidenceStoreTest` shows that today's rule has the second row's cost too.

One short run of `--flood 1000 --keep-warm` on `35ae998e` failed: p99 16 s, 507 late blocks, 12 late lifts and 104 entries not acknowledged. The rig itself was 2.5 s behind, so it says little about the node's speed.
The node took 3.5 GiB after 75 s.

## Left to try

- Verdicts of 4 bytes that name their page: about 0.5 GB less, for slower tallies.
- Opinions on the worker, or a sum for each prefix in place of each pair of seats.
- Relayed headers without the hashes that the page before implies: up to 3 Mbit/s.
- Not run: 10,000 seats, where the core's thread alone would need over two cores.
