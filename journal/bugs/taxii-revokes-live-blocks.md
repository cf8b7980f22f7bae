# taxii-revokes-live-blocks

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** Nested blocks around an allowed address were revoked at each poll.

**Cause.** Both left the same pieces, and each was taken for the end of the other.

**Fix.** Equal pieces are one row, in `/v1/blocks` too.

**Test.** `LongListsTest`

**Cost.** None.
