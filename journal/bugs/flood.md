# flood

**Found by** the rig's `--flood` at 3,000 seats. Its late lifts were listed as flood-late-lifts.

**How it showed.** Past 4 GiB the evidence dropped the busiest seats' verdicts, and told nobody. Nodes were `fresh` without a block, and dropped accusations did not count against a lift.

**Cause.** A bound cut in silence.

**Fix, in part.** While a dropped verdict of a seat with weight is alive, the node says `partial`, is not ready, states no watermark, and takes that log to be out of reach for a lift. It still claims and endorses, so other blocks come.
That ends by the clock, and verdicts past their life go first. Otherwise it would never end: the horizon stands still while the mesh is stale, and so the evidence stays full.

**Still open.** The verdicts are still lost. They are now on the disk, in [the cache of pages](slow-refill.md), but in the order of arrival: one tally would read up to 6 GB. [No rule in memory costs only the flooder](../cost-at-3000-seats.md#floods-no-rule-costs-only-the-flooder), and a store on disk by prefix has not been built.

**Test.** `FloodTest`; `EvidenceStoreTest` for what is open

**Cost.** Liars who fill the evidence make the mesh `stale`, and so hold up lifts, until a life after they stop or are retired.

## Room for it

**Fix, for machines that are large enough.** A one-off prefix takes 35 bytes, not 144, and the bound follows the machine's memory. On 32 GiB, all that 599 liars can write fits. [The options](../room-for-floods.md).
Live verdicts also stay if the dead and weightless ones free a twelfth of the room. That took a quarter.

**Still open.** A smaller machine drops verdicts as before, though only after about four times as many.

**Test.** `EvidenceStoreTest`, `FloodTest`, `BlockPoolTest`. `FloodTest`'s older cases now have a quarter of the room, or their flood would no longer fill it.

**Cost.** Under a flood, a node takes up to three quarters of its machine's memory.

## A quota that fits

**Fix.** The roster states the memory for evidence, each seat's quota follows from it, and a node with less does not start. [The options](../memory-sets-the-quota.md).

**Test.** `RoomForLiarsTest`, `EvidenceBudgetTest`, `FloodTest`, `RosterRulesTest`

**Cost.** A lower quota between 11 and 1,300 seats, and larger machines from about 45 seats on unless the roster states less.
