# large-import-stops

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** An import of 9,900 networks stopped at about 7,000 on a healthy mesh.

**Cause.** Peers were sent whole shards, so a request took up to 64 round trips, and the command gave up at the first 503.

**Fix.** A node remembers each shard's last digests, and sends only what it has gained since the asker's. The command sends slow parts again.

**Test.** `KeyReplacementTest.eachRequestOfAFullImportIsSavedInTimeOverSlowLinks`. `PolicyCommandsTest.aPartOfAnImportThatWasSlowIsSentAgain`.

**Cost.** 64 digests for each shard, with the ids between them, in memory.
