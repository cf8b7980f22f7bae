# L8: late after a stall, or after a start with little CPU

**Found by** the outside checks of `237feff`, among the documented limits.

Seeds [511](t2-fresh-while-a-lift-waits.md) and [722](d1-stalled-catch-up.md) have their own pages.

## Scaled seed 1119: a late lift as a bare majority recovers. Not reproduced

The seed failed "just before `31d90518`". It passes on that commit's parent, and at `237feff`, so there is no run to trace.
`DocumentedLimitsTest#aLiftComesWithinTenSecondsOfABareMajoritysStall` follows the report: 14 of 26 seats wake from a stall of 15 s with a lift due. At the pace of 3,000 seats it comes after 8 to 9 s,
of which over 4 pass before they tally again. The test passes at `237feff` too, so it shows no fix.

The suspected cause, a stall that stretches the wait for silent logs, went with [T2](t2-fresh-while-a-lift-waits.md). On slower links the lift can still take over 10 s, at nodes that say `stale`.

## A start into full load with 0.16 core a node. Still open

[Measured](../cold-start.md#under-load) on real processes. `ShortOfCpuTest` has a marked test: 40 simulated nodes that restart together, with two thirds of the CPU that they need, are not all fresh in 20 s.
The [backoff](b1-short-of-cpu.md#the-second-pass) did not mend it. With it, 20 real scaled nodes that restarted together on three busy cores took 65 s, where 60 are allowed. The compilers are half of the cause.

**To try.** Start with the quick compiler only, which kept the promise in that run, and allow the other once the node has time to spare.
