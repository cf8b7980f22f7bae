# sensor-gives-up

**Found by** a model that wrote none of the code, reading the journal.

**How it showed.** After 10 minutes of a cut the sensor said that it gave up on entries that the node had signed, and later logged.

**Cause.** A 503 means "perhaps later", and the message said "never".

**Fix.** Only the message: it says that the retries end, and that the node still logs what it has signed. Retrying for 40 minutes was rejected. A 503 does not say whether the batch was signed, so a late retry may be its first try, and would log old evidence as news. The exit code is still not 0, since nothing was acknowledged.

**Still open.** Only the sensor's count is wrong: with or without more retries, the node logs what it has signed, and must not be given the rest. A right count needs a way to ask for a key's numbers that cannot log. The batches of a 40-minute cut would then have to be kept too, which is four times the room.

**Test.** `DurableOutboxTest.aVerdictIsGivenUpRatherThanPostedAfterItsLife`

**Cost.** None.
