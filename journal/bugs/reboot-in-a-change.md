# reboot-in-a-change

**Found by.** [The simulator](../simulated-overload.md#what-it-found).

**Seen.** One seat of three was lost and got a new key. The other two rebooted before that roster was in force, and it never took effect.

**Cause.** A rebooted seat may speak for its own log in a closing if the other signers include one of any that have stored a page. That was reckoned from W marks alone, which is two of three. But a stored page also has three copies, so among three seats all have it.

**Fix.** The reckoning counts the copies. It changes nothing for other sizes. The known issues also named meshes of four, where the test passed before the fix.

**Cost.** Take a page that two of three seats had marked, and that was read but never acknowledged. It can now be left out if one of them is lost and the other was restored from a snapshot, which is [a limit](../../docs/limits.md#logs) at every size.

**Test.** `RebootInAChangeTest`, among three, four and five seats.
