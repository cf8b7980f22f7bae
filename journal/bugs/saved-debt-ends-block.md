# saved-debt-ends-block

**Found by** a model that read the code, and first played in the simulator.

**How it showed.** A bare majority showed a block that needed a liar's vote. That liar forked, an old debt of another was completed, and all ended the block.
The reverse failed too: a liar whose own debt the nodes had missed kept its false block by forking first.

**Cause.** A missed debt was blamed for whatever the new weights lacked. And it was looked at only if it changed a weight, which a forker's does not.

**Fix.** A shown block is tallied again with the missed debts, but with the keys that counted when it was shown.

**Test.** `LateForksTest`. Its debt is signed as if the seats had counted it just before an outage

**Cost.** One more tally for each such block.
