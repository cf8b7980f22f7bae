# slow-reload-delays-blocks: a rest with no bound

**Found by** a model that wrote none of the code, testing clients and connectors.

**How it showed.** With a `reload` of 4 s, a block or an allow reached the list 14 s late, and the status showed no problem.

**Cause.** `CidrList` rested for four times its work, the reload included.

**Fix.** It rests for a second at most.

**Cost.** A slow reload can now run most of the time.

**Test.** `CidrListTest.aSlowReloadEarnsASecondOfRestAtMost`.
