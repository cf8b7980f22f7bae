# A recovered mesh could not end a read

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** After `recover` at every node, reads of others' logs were 503s until a restart.

**Cause.** A node that had started without its tail bore out no end for as long as it ran.

**Fix.** It does once a poll has shown the end, or its whole sample has nothing more.

**Test.** `LostReceiptsTest`.

**Cost.** One poll for each log.
