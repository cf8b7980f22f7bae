# local-frees-early

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** With `early` but not `local` in `states`, the node's own accusation freed an early block.

**Cause.** A prefix has one state, and `local` hid the weaker ones.

**Fix.** An enforcer without `local` follows the state that the prefix would have if nothing were local.

**Test.** `EnforcerTest.anEarlyBlockStaysWhenTheSensorAccusesItToo`, `FirstSightTest.anEarlyBlockThatComesAndGoesBeneathALocalOneIsAnnounced`

**Cost.** None.
