# no-writes-in-partial-cut: a fresh node with few links could not write

**Found by** a model that wrote none of the code, testing a record of requests under faults.

**How it showed.** A node with links to 2 of 6 others heard everything and was `fresh`, but answered every post with 503.

**Cause.** Pages and receipts went only over direct links.

**Fix.** After two timeouts an author sends the page through each linked seat in turn to those that it hears but has no link to. Receipts come back that way. Both are signed with rising stamps, so the seat in between can neither forge nor repeat them.
Waiting for the final head needed no message, but takes up to 8 s, and proves no copies of the requests' keys.

**Test.** `LogAnswersTest.aNodeThatReachesAllThroughTwoOthersCanWrite`, and `DetoursTest`.

**Cost.** Such a post takes about a second. A detour has one stop, and a seat passes on 16 kB/s at most to each other, after a first megabyte. Polls take no detour, so such a node cannot find a log's end, its own after a reboot included.
