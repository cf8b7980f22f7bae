# polls-take-no-detour: a node behind one neighbour could not find the end of a log

**Found by** a model that wrote none of the code, testing a record of requests under faults.

**How it showed.** It was fresh and acknowledged posts, but a read to the end was a 503, and after a reboot it never wrote again.

**Cause.** Only pages and receipts took a [detour](no-writes-in-partial-cut.md).

**Fix.** Polls take one too. Their answers do not say what was asked, so the seat in between could have passed on the answers to its own questions, or to an earlier run. An answer is therefore signed for its addressee and that one's last stamp. Polls have a budget of their own, so reads hold up no write.

**Test.** `DetoursTest`, and its case.

**Cost.** Such a read takes about a second, and a seat passes on about three a second at 7 seats.
