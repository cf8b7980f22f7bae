# Where a node's CPU goes

*Status: deleted design. Subject: speed.*

## The problem

A node at 3,000 seats should take 0.35 core. **It takes 0.6 in its second minute, and 0.7 once its evidence is full.**
The changes here saved about 0.07. What is left is signatures, evidence, and a long flat tail.

Every figure is from the rig, one run each, on a shared Xeon whose speed varies by a fifth from run to run. They are
samples of every thread, with the kernel, by async-profiler. No run at 3,000 was judged, so they say nothing of the promises.

    ./repmesh bench rig --nodes 3000 --warmup 20 --seconds 760 \
      --jvm-flag=-agentpath:libasyncProfiler.so=start,event=cpu,interval=2ms,threads,collapsed,loop=30s,file=p%n.txt

| thousandths of a core | before (`ff07d2f0`), seconds 90 to 120 | after (`b1277040`), 90 to 150 | after, 660 to 720 |
|---|---|---|---|
| signatures | 237 | 203 | 223 |
| credibility, with its reading of evidence | 101 | 66 | 38 |
| filing verdicts | 59 | 55 | 96 |
| reviews | 39 | 29 | 66 |
| rewriting shards | 30 | 25 | 59 |
| decoding news | 26 | 16 | 16 |
| the rest of a page | 25 | 27 | 31 |
| links and TLS | 61 | 61 | 64 |
| the rest of the core: custody, heads, telling, the lane | 46 | 57 | 58 |
| collector | 26 | 27 | 32 |
| API | 19 | 23 | 21 |
| disk | 10 | 12 | 10 |
| compilers and others | 17 | 16 | 4 |
| **in all** | **698** | **616** | **718** |
| of that, in the kernel | 46 | 45 | 44 |

Other changes lie between the two commits. And the native check of a signature, which we did not touch, fell from 225 to 203,
so up to a tenth of each gain may be the machine's.

## What was changed

No decision or check differs. Gains are at 2,000 or 1,500 seats, from runs that had several changes each.

| change | thousandths of a core |
|---|---|
| Each tick went round every seat's queue of confirmations. Their due times now lie in one array | 17 became 3 |
| Items were written again to prove their one encoding. The reader now checks order, widths and padding | 20 became 9 |
| Parsed keys are in a salted table, not a skip list | about 4 |
| Reading a verdict stored a reference, which costs a fence in G1's barrier | 8 became 2 |
| Verdicts within one life are not sorted to find their peak | about 3, and nothing once prefixes are older |
| No reserve in the heap. It came out of the young heap, which fell to 13 MiB in nine minutes and now stays at 37 | pauses in the fifth minute: 23 became 18 |

Too small to tell from noise: seats in an array, salted maps half empty, loading a long chain of verdicts ahead,
appending bits without a branch, and finds without a pass over all seats.

## What did not help

- **Lighter code in the prefetch.** We guessed that too few loads overlapped. It cost the same afterwards, about 0.25 µs an item
  at first and more as the store grows. Our next guess, not checked, is the translation of addresses in a virtual machine.
- **The JVM's default inlining** saved perhaps 5% of the Java code, and doubled or trebled the compiler's work for two minutes.
- **A faster check.** 95% of one is the library's native code, and Java's layers are the rest. We know of no faster library.
- **Finds by a list of the seats that have any** were at first dearer than the pass that they replaced.
- `/v1/reporters` no longer shows in a profile. No flag of the heap could go, by reasoning; only the reserve was tried.

## The compilers' flags, on a warm node

At 1,500 seats. The totals are divided by the cost of signatures, to take out the machine's speed, and leave out the compilers.

| | the rest, per signatures: seconds 30 to 60, 60 to 90, 90 to 120 | code of the quick compiler, then |
|---|---|---|
| no traps, and a late third tier (as shipped) | 1.87, 1.82, 1.84 | not counted |
| default traps | 2.09, 2.03, 1.86 | 33, 19, 10 |
| default tiers | 1.78, 1.88, 1.93 | 10, 7, 6 |

Neither shows a cost after 90 s. The late third tier keeps about 0.02 core in slow code for the first minute or so.

## What is left

- **Signatures are 0.2 core here,** and only fewer pages change that.
- **Evidence is 0.22 core once full,** and waits for memory. The heap was then 687 MiB, and the process 884 with the profiler.
  Sweeping half as often would save about 0.03, but end watches later.
- **Credibility is two thirds of what it was, not a third.** It holds no lasting copy of verdicts, only a reading for half a second.
  It falls further as the minutes pass, probably because seats fill their [1,024 places](../docs/credibility.md) and the excess teaches nothing.
