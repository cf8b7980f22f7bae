# verify-skips-a-mark

**Found by** a model that wrote none of the code, testing the proofs.

**How it showed.** A proof with a byte order mark before it passed as unaltered.

**Cause.** The reader of text files drops the mark.

**Fix.** Proofs are read exactly.

**Test.** `DailyCommandsIT`

**Cost.** None.
