# feeds-hide-stale

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** A cut-off node served a lifted block over TAXII and MISP, and an empty `reset`, with no mark.

**Cause.** They never asked whether the node was stale.

**Fix.** The two refuse with a 503. `reset` has `stale`.

**Test.** `AnswersAfterFaultsTest`

**Cost.** No indicators from a node that is not fresh.
