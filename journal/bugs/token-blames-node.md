# token-blames-node

**Found by** a model that wrote none of the code, testing the console in Chromium.

**How it showed.** A token in curly quotes gave "The node does not answer".

**Cause.** The browser refuses such a header with the same error as for an outage.

**Fix.** The page checks the token's characters first.

**Test.** `ConsoleChangesTest.aTokenInCurlyQuotesIsWrong`

**Cost.** None.
