# Taking logs over from an earlier roster

*Status: replaced by [seal-and-handover](seal-and-handover.md). Subject: rosters.*

A majority acknowledges a page, and a read ends where enough seats to meet any majority say so. Across a change of roster the two need not meet. Retiring 5 of 11 seats gave reads of 5 entries out of 20.

| option | outcome |
|---|---|
| A seat is ready for a roster only once it has every log's end | Not built. It needs no new state, but one silent seat could then keep the whole mesh stale |
| Count retired keys as silent for good | Not built. After a large retirement, any seat that is down would hide every retired log's end |
| Keep retired keys linked, to serve their pages | Not built. It does nothing for dead machines, and keeps thieves connected |
| Each node keeps the outgoing seats until it has taken over each log | Chosen. [The rules](details/protocol/rosters.md) add two trailing fields to an answer, and no timer |

Nine of the first 11 cases of `TakeoverTest` failed before the change. Nothing was measured above 24 seats.

## Wrong guesses

- The first rule ended a log once all remaining seats agreed. With 4 of 7 machines replaced, all who acknowledged a page can be gone, so the end must stay unknown.
- That alone would leave no end after an orderly retirement of 3 of 7. So an author that was linked and heard at its retirement is taken to have stopped. A cut that begins under 3 s before defeats this: [retired-as-a-cut-begins](bugs/retired-as-a-cut-begins.md). The author's own word has replaced that guess.
- A seat first said that it was fetching whenever repair was still checking a log. A retirement in a mesh that had just started then failed to take effect, most likely refused. It now says so only if it lacks final pages, or has yet to learn its marks.
