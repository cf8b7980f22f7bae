# local-outlives-clears

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** With two of nine seats down, a `local` block or a limit outlasted a quorum of clears, and its answer had no mark.

**Cause.** Only a certified lift ends those, and only pooled blocks were marked while theirs waited.

**Fix.** They are marked too. Ending them on clears that are merely found would let liars top those up.

**Test.** `WaitingLocalLiftTest`, which failed before.

**Cost.** None.
