# Two rosters had one version

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** After a cut, fresh nodes held different rosters of version 3.

**Cause.** A node took the other roster's proof, and kept its own roster.

**Fix.** The proven roster replaces it. Policy keys and rules are no longer cached by version.

**Test.** `RivalRostersTest`.

**Cost.** If both only wait, an operator must publish a higher version.
