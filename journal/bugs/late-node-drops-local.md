# late-node-drops-local

**Found by** a model that wrote none of the code, [trying the speed work](../trying-the-speed-work.md#leads).

**How it showed.** A `stale` node, about 30 s behind, dropped its `local` block for 3.6 s on an old lift, while the mesh's later block stood.

**Cause.** A node lifts only if it can lack no later block, but `PooledBlocks.fallsShortOf` asked that only of certified blocks. A liar could show the lift and keep the later block back.

**Fix.** The same guard holds for a quorum that awaits its certificate. Its answer says `stale` meanwhile, and a lift of the policy still ends it.

**Cost.** A late node keeps a cleared `local` for as long as it would keep a cleared `block`. Blocks by a node's own sensor and early ones still end at once: they are no promise of the mesh.

**Test.** `StaleLiftsTest.itKeepsALocalBlockLikewiseUntilItCanLackNoLaterOne`.
