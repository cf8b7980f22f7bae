# The allows of a removed key came back

**Found by** the model that had changed renewals, looking for the same mistake elsewhere.

**How it showed.** An on-call key was removed and added again. A node that was down for both rosters spread its old allows.

**Cause.** The second roster did not show that the key had ever been away.

**Fix.** The roster names the last 32 keys that were taken away, and `roster policy` and the node refuse them. A date for each key would have rested on the operator's clock. An allow by one key lasts a day at most, so older keys can be forgotten.

**Test.** `KeyReplacementTest`.

**Cost.** Whoever comes back needs a new key.
