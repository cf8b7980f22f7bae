# half-marked-page-bars-repaired: a retired liar kept nodes from saying `repaired`

**Found by** the simulator, seed 25.

**How it showed.** A liar showed a page to three of 8 seats, and was retired. No disk had the page, and the other four never said `repaired`.

**Cause.** They waited until the log had an end, or every seat had their mark.

**Fix.** They also stop once every seat has answered the poll, and a search of all gives no next page. The end stays unknown.

**Test.** `HalfMarkedPageTest`.

**Cost.** One search after each such poll.
