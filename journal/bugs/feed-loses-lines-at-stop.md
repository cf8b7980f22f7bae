# feed-loses-lines-at-stop

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** A SIGTERM within a second of an allow lost its line for good.

**Cause.** The place was saved before stdout was flushed.

**Fix.** Flush first, and save nothing if that fails.

**Test.** `FeedCommandTest`

**Cost.** None.
