# A damaged list of receipts ended a read

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** With one bit flipped in `kept-pages`, a log read as 200 with 3 of 7 entries.

**Cause.** A damaged list passed for an empty one.

**Fix.** A list that is missing after a run counts as lost. The node warns, and bears out no end until the others have shown one.

**Test.** `LostReceiptsTest`.

**Cost.** The note of the loss is in the data folder, so a wipe meanwhile forgets it.
