# What a page costs those who follow it

*Status: deleted design. Subject: speed.*

## The problem

At 3,000 seats a node follows about 4,400 pages a second. Each cost one check of a signature (28 µs on
an AMD EPYC, 47 µs on a busy Intel Xeon) and 148 bytes of header and seal: 0.12 to 0.2 core of a budget
of 0.5, and 5.2 Mbit/s of 10. A wiped node needs eleven minutes of that, 3 million pages, and should be
fresh in two. The signatures alone would take 84 to 140 s.

| idea | result | kept |
|---|---|---|
| one seal vouches for a run of pages | a tenth of the checks in a catch-up | yes |
| leave out what follows from the page before | 148 bytes become 108 | yes |
| pack the heads that are swapped | 6 bytes a head become 3 | yes |
| take snapshots in thin slices | 16 MiB held at once instead of over 200 | yes |
| check a seal only when a block rests on it | saves 11% of checks, and 2% with colluders | no |
| a faster check | none found | no |

Byte counts are worked out from the [formats](../docs/formats.md), for a log that is a few hours old.

## One seal for a run

A header holds the hash of the one before, so the last seal of a run vouches for all of it. The trouble
is what becomes of the seals that were not checked.

| option, on paper | what goes wrong |
|---|---|
| keep them, and pass them on | a liar spoils one in passing, and the honest node that hands it on looks like a forger |
| keep them marked as unchecked, and check when asked | the good seal may be nowhere, since an author can leave it out, and then the log stalls for those who insist |
| skip checks only below a head that the sample attests | the node cannot serve those pages to one that is merely behind |
| **throw them away, and let every node take runs** | a fork may have no two seals at one position |

We took the last, and widened the proof of a fork: one sealed header against a chain of headers that
ends in a seal. Every sixteenth page must keep its seal, and so must large pages and guests' pages. So a
proof has at most 15 more headers, and an answer overshoots by at most 60 KiB and one page. A node holds
only seals that it has checked, and its head always has one. Pages under 5 s old keep their own seals,
since followers want them one at a time. The tricks `spoil-seals` and `fork-unsealed` attack this in the
simulator, where 300 of 300 seeds passed (`./repmesh simulate --seeds 1..300`, at 950ece1).

A node also no longer relays the old pages that it pulls. Its 74 cellmates would each have been sent
eleven minutes of the logs that it witnesses.

## Headers and heads

A relayed page leaves out the previous hash, the previous stamp and its first entry's number. The
follower fills them in from its own head. A codec in the link could have done the same unseen by the
core, but needs state for each link and log at both ends, in step across redials. The price of our way:
if the seal then fails, the sender may only be on another branch. So nobody is blamed, the sender's ration
is charged, and the page is pulled whole.

A head is now the step from the reporter before, the page number modulo 128, and 8 bits of salted hash.
A log that leaps 64 pages ahead and falls silent would be misread, so all heads are shown in full to each
new partner, and again every few seconds.

## Snapshots

A node that catches up asks 128 seats for their blocks. With 400,000 blocks in four parts, that is 128
answers of 1.7 MB at once, and liars could make theirs 8 MiB. Comparing digests first was ruled out on
paper: each node has its own time for a block's start, so honest snapshots differ. Instead the blocks are
cut into 256 slices. The node asks for one, and then for as many at a time as make 16 MiB in all, judged
by a size that liars cannot move. An answer over 1.1 MiB is dropped. A small mesh needs two questions.

This bounds memory, not traffic: 400,000 blocks are still 870 MB and 51 million rows. Merging by prefix
instead of by row took a row from about 320 to 200 ns (a throwaway microbenchmark), so that is 10 s.

## How long a wiped node takes

This is how it stood before the work on [catching up](catching-up.md).

**Two minutes at the target is missed, and so is 512 MiB meanwhile.** In the rig, on 8-core VMs, one run
each, at 81ec909 or just after:

    ./repmesh bench rig --nodes 3000 --warmup 30 --seconds 240 --wipe-at 90 --traffic steady
    ./repmesh bench rig --nodes 3000 --warmup 30 --seconds 960 --wipe-at 630 --traffic steady

| news to catch up on | fresh after | pages taken | seals checked | resident |
|---|---|---|---|---|
| 2 minutes | 71 s | 850,000 | 211,000 | 613 MiB |
| 11 minutes | not by 300 s, where the record ends | 3,650,000 | 375,000 | 737 MiB, and rising |

The seals include those of the logs that were followed live by then. In the first 100 s of the long run
it was one check for 14 pages. The first run kept every promise, but its p99 was 5.1 s, and the pages that
the node witnesses reached its cell 3.3 s late at p99. So a node that catches up does slow its share of
the relaying, until its cellmates pull those pages or pass it over.

Signatures are no longer the cause. In profiles of earlier, shorter runs they were 7 to 12% of the node,
and the pool 40%, at about 0.55 µs an item, half of it waiting for memory. The one thread takes 16,000
pages a second at first and 10,500 later, while the mesh makes 4,500 more. We guessed that hearing old
confirmations was what slowed it, but that was only 8 to 15%. Two minutes needs about 29,000 pages a second:
the pool on several threads, or a way to leave cold evidence with peers. We did not find what the memory
grows with. Early on, the heap held 50 MiB of confirmations waiting to be heard.

Rations and the size of an answer (64 KiB) were left as they were: the node's thread was busy throughout.

## Checking a seal only when a decision rests on it

Pages would be tallied unchecked. When a prefix reached the threshold, the node would check the heads
of the logs whose unchecked pages it rested on, and only then block. Promise 3 stays exact.

`LazyChecks` counts those checks on the benchmark's traffic for 3,000 seats, and on the same with fewer
attacks. It is a model, and kind to the idea: watches, lifts, credibility and relaying ask for no checks
in it, and the everyday prefixes are blocked already. Colluders are taken to have all their own pages
checked. Every sixteenth page is checked anyway.

| blocks a second | pages checked, a page every 667 ms | with colluders | a page every 2 s | with colluders |
|---|---|---|---|---|
| 53 (the benchmark) | 89% | 98% | 90% | 100% |
| 5.3 | 40% | 50% | 75% | 85% |
| 1.1 | 16% | 26% | 35% | 45% |
| 0.1 | 8% | 17% | 11% | 20% |

A block rests on some 800 logs, so at 53 a second nearly every page is part of one. On quiet traffic the
saving is real, but it comes when the node has CPU to spare, and it is gone in an attack, which is what
a node is sized for. It also puts up to 800 checks, 22 ms, between the deciding verdict and the block, and
needs a pool that can take verdicts back. We did not build it into the node.

## A faster check

Microbenchmark, µs of CPU for one check, over 3,000 keys in random order; the median of 7 rounds. No Java
library that we could get has tables per key or batches, so those two are our own curve code on
BouncyCastle's field arithmetic. Each way must pass all the true signatures and refuse a false one.

| way | 8-core AMD EPYC VM | busy Intel Xeon |
|---|---|---|
| **ACCP, as a node calls it** | **28.0** | **47.1** |
| ACCP's native call alone, by reflection | 27.2 | 56.7 (least 42.4, against 42.6) |
| BouncyCastle, without our check of R's order | 55.2 | 108.2 |
| tables per key, 5 MiB in all | 45.6 | 78.2 |
| tables per key, 21 MiB | 34.6 | 60.3 |
| tables per key, 87 MiB | 30.3 | 52.4 |
| batches of 64 | 40.9 | 64.3 |
| batches of 512 | 29.6 | 45.1 |

The Java layers cost under 1 µs. Tables and batches nearly halve the cost of pure Java, which only
brings it level with ACCP's assembly. A batch of 512 also takes 116 ms to gather, and as timed it passes
crafted signatures that [our rule](signatures.md) refuses. Tables in native code would probably win, but
would be our own cryptography.

Both trials are in commit 3adc1fd:

    git checkout 3adc1fd && ./repmesh --version
    java -cp 'cli/target/lib/*' repmesh.lab.seals.LazyChecks
    java @node/src/main/resources/repmesh/node/node.flags -cp 'cli/target/lib/*' repmesh.lab.seals.SealCost

## The rest of a page's cost

The rig at 3,000 seats, steady traffic, on a machine at load 40 to 60. These are samples of a few seconds
by `perf`, in thousandths of a core, where the signatures took 180 before and 240 after.

| | before, `de2fbac` | after, `73d1cb7` | change |
|---|---|---|---|
| swapping heads | about 27 | about 14 | heads and their last hashes lie in flat arrays (`Tracks`) |
| noting where a page lies | 7 | 3 | the last row of the index is remembered |
| writing hashes | 4 | under 1 | eight bytes at a time |

The flat heads also spare the collector 54,000 hashes that each lived ten seconds. A bundle is now encoded once
for all the followers that get it, which we did not time. We had guessed that there was 0.1 core to find here,
and found 0.02. In a flight recording under a flood, decoding news is 3% of the node, writing to links 2%,
hashing 1.5%, the Java round a signature 1% and the API's thread 2%. We left those.

## What the traffic is

Mbit/s over 20 s of the same traffic, counted by a throwaway patch to `Network`. Here *before* already has
the flat heads and the shorter reply to a swap.

| | in, before | after | out, before | after |
|---|---|---|---|---|
| relayed pages: news, and 3.9 of headers and seals | 13.8 | 13.8 | 13.2 | 13.3 |
| drafts | 1.6 | 1.1 | 1.9 | 1.3 |
| pages for keepers (in the rig the node keeps for nobody) | | | 0.7 | 0.5 |
| heads | 0.7 | 0.7 | not counted | 0.5 |
| pulled pages | 0.3 | 0.0 | | |
| all other messages, frames and TLS | 0.5 | 0.5 | 0.5 | 0.5 |
| in all | 16.8 | 16.2 | 16.8 | 16.1 |

- Over half of a draft was the hashes of idempotency keys, since the benchmark posts about two verdicts to a
  request. A log now holds 16 bytes of each instead of 32. The vault holds the same pages, so it should grow
  a third more slowly.
- A reply to a swap leaves out the heads that the partner has just shown. The rig's seats do not do this, so
  what they send, 0.7, stands for what the node sent before.
- Pulls come and go with how late the node is. Nothing here changed them.

**10 Mbit/s cannot be had from what is left.** Relayed pages are 85% of the traffic, and only
[telling less](telling.md) or sealing fewer pages makes them smaller.
