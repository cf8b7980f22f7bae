# A policy full of changes refused the allow of everything

**Found by** a model that wrote none of the code, reading the policy.

**How it showed.** With 50,000 changes held, as when ten lists name the same networks, the runbook's `policy allow 0.0.0.0/0` was refused.

**Cause.** Emergencies were excepted from the bound on entries, but not from that on changes.

**Fix.** They have the room that peers have, which is twice as much.

**Test.** `KeyReplacementTest.soDoesOneThatIsFullOfChangesToFewerNetworks`, which failed before.

**Cost.** None.
