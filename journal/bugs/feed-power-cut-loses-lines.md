# feed-power-cut-loses-lines

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** After a power cut, the last lines of the feed's file were zeros, and never came again.

**Cause.** The place was synced, and the lines were not.

**Fix.** A stdout that is a file is synced first. A start ends a broken last line.

**Test.** `FeedCommandTest`

**Cost.** One more fsync a second while there is news. What is behind a pipe is up to its reader.
