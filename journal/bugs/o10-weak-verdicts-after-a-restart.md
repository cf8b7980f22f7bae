# O10: saved weak verdicts paused a followed log

**Found by** the outside checks of `237feff`.

**How it showed.** After a restart with 50,000 weak verdicts waiting, the sensor read no further.

**Cause.** The state file did not say which batches were weak, so all counted as strong.

**Fix.** The batch holds that flag.

**Test.** `OutboxAfterRestartTest`.

**Cost.** A field more in the state file.

**What is left.** Batches saved by an older version count as strong, for their ten minutes at most.
