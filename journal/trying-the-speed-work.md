# Trying to break the speed work

*Status: a check. Subject: overload.*

A model that wrote none of the code had 45 minutes and four shared cores, with real processes. It tried `3de01c2a` and two later builds, of which the last had nearly the product code of `7cd0dd55`, and the early replay that was [taken out](slow-start.md). **It found no bug that repeats.**

| tried | result |
|---|---|
| Five runs of 7 or 11 nodes with 1 or 2 liars. One, two or all honest nodes throttled; cuts that only liars bridge; a pause; nodes of `514f5c06` among them | 1.9 million `fresh` answers were right, and no block was false. `stale` nodes lifted by the new rule |
| Every node late, twice | All were `fresh` within about 2 s of the throttle's end. The gap settled at 1.25 s, with brief peaks of 2.3 |
| Old folders, then two power cuts under load with syncs of 150 ms | Nothing was lost |
| A power cut of all, with clocks wrong by up to a day | Blocks, lifts, half-made quorums and errors all survived |
| 6,000 prefixes with a life of 60 s and late pages, on the old build and the new | Both missed only quorums that were 70 s old on arrival |
| Weights, also with clears of 12 minutes | The same as the old build's, to the last digit |

**far-behind-blocks did not get rarer there.** In one run a new node began a block that was already lifted 76 times, and an old node 74. Both said `stale`. One node was unwritable just after `/readyz` had said 200, on full cores.

**Not tried:** a liar that sends the new fields of a certificate's question or answer, changes of roster or guests while nodes are late, and more than 11 nodes.

## Leads

Each was seen once.

- **late-node-drops-local.** A `stale` node, about 30 s behind, dropped its `local` for 3.6 s on an old lift, while the mesh's later block stood. By reading, `PooledBlocks.fallsShortOf` leaves `local` out of the guard, as it did before. A liar who withholds the later block might prolong that. [It is fixed](bugs/late-node-drops-local.md).
- With about 20 nodes on four cores, one was still `stale` 60 s after a power cut of all. Alone, three rounds took 14 to 17 s.
- **retired-accuser-completes-a-block** came from the test suite, at `f19a2808`: `simulate --nodes 6 --seeds 32`. Two seats accused a prefix, 20.8% in all. Half the seats then lost power, and a roster that retires one accuser was published. Ten seconds later a `stale` node said `block`. [The judge was wrong](bugs/retired-accuser-completes-a-block.md).
- `overload` seeds 7900339 and 7900471 still failed at `f19a2808`. In the first a guest's post is refused, and in the second a roster waits with exactly W seats up, one of them wiped.
- The collector [no longer unloads code](chores.md). Whether the 128 MiB for compiled code fill up over days was not measured.
