# A machine that was put back to before the upgrade never wrote again

**Found by** a model that wrote none of the code, reviewing the logs.

**How it showed.** In a test, its log lacked one old page on every disk, and had gone on since the upgrade.

**Cause.** It reads its log back for idempotency keys, and passed over a lost page only while the log's last page was an old one.

**Fix.** It does so wherever the next page is an old one.

**Test.** `UpgradedLogsTest.norOneThatIsPutBackToBeforeTheUpgrade`.

**Cost.** None.
