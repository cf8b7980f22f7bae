# O16: `repmesh log` did not know a former guest

**Found by** the outside checks of `237feff`.

**How it showed.** After its sponsor was rotated, the whole id of a guest gave "no reporter is called", though the API
served the log.

**Cause.** The command looked for unlisted ids among the roster's rows only.

**Fix.** Any whole id that is not listed goes to the API.

**Test.** `OperatorTest.theLogOfAGuestIsShownAfterItsSponsorHasANewKey`.

**Cost.** None.

**What is left.** Nothing.
