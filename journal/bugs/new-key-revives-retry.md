# new-key-revives-retry

**Found by** a model that wrote none of the code, recording clients' requests under faults.

**How it showed.** After `roster rotate` and a restart with both folders kept, a retry got a 200 with a new log and new numbers. Two seats' old clears, merely sent again, lifted a newer block at all six nodes.

**Cause.** The index of idempotency keys and the list of unanswered requests were read only for the running key.

**Fix.** A start also reads the tails and indexes that the seat's earlier keys have left in `last-seal` (`FormerLog`). A retry that is in one gets that log's id and numbers, or 422 (`FormerRequests`).
If the old key never answered it, its verdicts are restated first, since a retired key's count nowhere.

A page that was still under way cannot be stored again, as nobody takes it from a retired key. A 200 from the index could acknowledge what no other node has, and logging it anew could log it twice. So a plain read of the old log decides.

**Test.** `RetryAfterNewKeyTest`, and `lab/cases/record/new-key-revives-retry.py`.

**Cost.** Up to 500,000 more keys in memory after rotations. A retry whose page was under way gets 503 for as long as that read does: see no-known-end and silent-seat-bars-takeover in the README.

## Still open: new-machine-revives-retry

A new key knows nothing of the old one's requests if those files are lost or damaged, are in another folder, or were last written by `33831a28` or before.
The old log's holders have the keys, so the index could be rebuilt from them. That was not tried: every post would have to wait until the old log is read to its end, and the log of a lost machine may have no known end.

If the data folder is emptied as the key changes, the list of unanswered requests is not taken over. Their retries get their numbers, but are not restated.

## Since then

new-machine-revives-retry is fixed: a new key reads the request keys from the old log's holders, and no longer from files. `RetryAfterNewKeyTest.aRetryIsLoggedOnceThoughTheNewKeyIsOnANewMachine`. See [retries](../retries.md).
