# rebuilt-node-drops-allowed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A machine that was rebuilt under a full policy listed up to 71 of 200 allowed networks for its firewall, for 8 s. It said `stale`.

**Cause.** `syncing` ended after 10 s, when the certificates had come and the policy had not.

**Fix.** A node that has not met the policy goes on syncing while full answers keep bringing changes.

**What is left.** If the node is cut off before the rest comes, it decides with what it has, and says `stale`. It cannot know an allow that it never got, and the fourth promise has a node that is cut off go on deciding.

**Test.** `NewSeatsPolicyTest.aNewSeatBlocksNothingThatIsAllowedWhileALargePolicyArrivesSlowly`, which failed before. `norIfTheRestOfItNeverComes` is expected to fail.

**Cost.** Such a node enforces nothing new until it has the policy, which takes up to half a minute.
