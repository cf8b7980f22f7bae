# one-source-port-hides-attacks

**Found by** a model that wrote none of the code, testing the sensor's fixes.

**How it showed.** In records with no TCP flags, 2,000 SYNs from one port to a host's high ports give no verdict. Nor does UDP from a reflector's port. It is [a limit](../../docs/limits.md#at-the-sensor).

**Cause.** Both [are taken for answers](answers-taken-for-tries.md) to forged packets.

**What was tried.** Sizes tell [small datagrams from two of the ports](reflector-port-hides-datagrams.md) apart. For the rest no rule can: a server that answers forged SYNs gives the same records, field for field, and the forger picks their number and order. Undoing the earlier fix would accuse a flood's victim again, which is worse.

**Test.** `StatedScopesAndTimesTest.withNoFlagsAScanOfHighPortsFromOnePortPassesForAServer`.
