# pause-after-absence

**Found by** a model that read the changed tests.

**How it showed.** A node that joined, or was down for long, showed a block from before the pause as `paused`.

**Cause.** The claims and verdicts with which the block began had expired.

**Fix.** For certified blocks, each renewal states the beginning. See [block origins](../block-origins.md). **It is open for `early` blocks.** They have no certificate, so the node would have to read the logs back to the pause's start, or believe its peers. Neither was built.

**Test.** `PauseAfterRestartTest.aNodeThatWasDownUntilTheFirstClaimsHadGoneKeepsAnOlderCertifiedBlock`, and `aNodeThatWasDownForSeveralLivesKeepsAnOlderEarlyBlock`, which is expected to fail

**Cost.** That of the origins.
