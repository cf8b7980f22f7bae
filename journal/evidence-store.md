# The third core's evidence store

*Status: partly replaced by [sorted-runs](sorted-runs.md). Subject: evidence.*

[Sorted runs](sorted-runs.md) have replaced its chains.

## The problem

Every node files 450,000 verdicts a second and keeps them for 11 minutes, in a heap of 4 GiB. A prototype did that in 175 to 243 ns a verdict and 1.3 GB, off the heap.
It expired by the clock, knew only live tallies, and had no watch, no clears and no bounds. The store needs all of those.

## The design, and where it leaves the prototype

| | prototype | here | why |
|---|---|---|---|
| a verdict | 4 bytes, and a ring of pages | 6 bytes, with reporter and stamp | A ring cannot drop one reporter's oldest pages while the horizon stands still. Now no page is kept at all |
| a repeat is dropped | once a later one is as confident | only between two that are as confident and at most a life apart | A quorum can lie in the past, and the earliest verdict is the one that is scored |
| a tally reads | the whole chain | from the newest chunk, until older ones cannot matter | The busiest prefixes keep tens of thousands of verdicts |
| new weights | stall for 48 ms to 1.6 s | a pass in steps takes the change from each slack | |
| memory | mapped at once | slabs that grow from nothing | Tests run hundreds of cores in one JVM |

## Repeats (D6)

Remembering who has voted, as the second core did, cannot be exact: a back-dated repeat does add to some window. Liars who are one vote short can keep it so for ever.
So the bound is on tallies. A prefix gets 12 at once, and one more each 8 s. Beyond that, such prefixes share a budget, and each is tallied after a second whatever is left of it.
While that budget lasts nothing waits. `owedSinceMillis` tells how far the alerts have come.

## The quota does not fit the heap

A new prefix takes 128 bytes. 599 liars at 750 new prefixes a second are 3.5 GB a minute, and even their bare IPv6 addresses would be over 5 GB in a life.
So past 2.5 GiB the reporters that take most lose their oldest minutes. Nodes may then differ on those verdicts, and those go unscored. This is tested only with a bound of 4 MiB.
Freed blocks serve only their own size, so floods of different shapes, one after another, can hold more than that. Both call for a smaller quota of distinct prefixes.

## Measured

`EvidenceBenchmark`, Zipf 1.0, a node's flags, thread time, on a machine whose load average was 35 to 75. One run each. It fills for 11 minutes and measures 3, of which one is the burst; the prototype measured 11.
The prototype was not run again beside it.

| variant | result |
|---|---|
| Slabs of 1 MiB; each batch touched through the ordinary accessors | 23 simulated minutes did not end in 500 s. A fifth of the samples were in `BlockPool.slab` |
| The same through `MemorySegment` (`df6d7c69`), on the guess that the slabs' headers, which share a cache set, were the cause | 14 did not end in 500 s, on a core that it shared. Two fifths of the store's samples were in the two loops that should overlap misses |
| Arrays again, slabs of 16 MiB, and loops that do nothing but load (`Prefetch`). The two changes were not measured apart | 776 ns a verdict: 460 to file, 256 in steps, and 59 for 500 quorums a second. 1,852 MB of records and chunks, in 1,980 MB of heap, with 223,079 prefixes watched |

**That is 0.35 core, over three times the prototype.** How much of it is the machine is not known. The longest step took 21 ms, and the longest 20 ms of pages took 87 ms to file.
Left to try: a quiet machine with the prototype beside it; a profile of the last variant; one block of memory off the heap, which needs no slab lookup; and fewer tallies of watches, which the burst and each change of weights cause.

## Old bugs

| bug | test |
|---|---|
| D6, back-dated or not | `EvidenceStoreTest.repeatsAtTheEdgeOfTheBarBuyFewTalliesAndDelayNoOtherPrefix` |
| D6, contested blocks | Asking for an alert again is under the same bound. Tallies that callers ask for by themselves are not |
| Y1 | Nothing expires by the clock, and a quorum is found at any time since the horizon: `doesWhatPlainListsDo` |
