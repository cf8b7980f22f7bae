# detour-too-late: a node behind one neighbour gave 503s on slow links

**Found by** a model that wrote none of the code, testing a record of requests under faults.

**How it showed.** With links of 200 ms, a fifth of its posts got a 503.

**Cause.** Every page waited two timeouts for its [detour](no-writes-in-partial-cut.md), and that wait also put off the next page.

**Fix.** If the linked seats did not suffice for a page, the next takes its detour at once, through the seat that brought the last answer. Such pages are 1.5 s apart, to stay within what that seat passes on.

**Test.** `DetoursTest.steadyPostsOverSlowLinksAreAllAcknowledgedHoweverMuchIsRead`, and its case.

**Cost.** None. A detour reaches 64 seats at a time, so in a mesh of hundreds a node still needs most of its own links.
