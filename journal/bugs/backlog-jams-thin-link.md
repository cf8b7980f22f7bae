# After a cut, a node on a thin link never stored its backlog

**Found by** a model that wrote none of the code, testing real nodes on thin links.

**How it showed.** One of seven nodes had 2 Mbit/s, of which its load took 0.8. After a cut of 60 s, every post got 503 for the two minutes that were watched, and its backlog grew.

**Cause.** Holders [asked again for what was late](repair-floods-thin-link.md). With that mended, each new page still left the author three times. It was gossiped at once, since it had to wait for its turn. Its holders then fetched it again for its requests' keys, and in its turn it was sent to them as well. Three times the load was more than the link.

**Fix.** `Rounds.sendAhead` gives a waiting page to its relays with its keys, and its round only asks those for receipts. In the simulator the node took posts 58 s after the heal, where it had taken none in 140 s.

**Option that lost.** The author could leave questions about its backlog unanswered. But a holder gives up keys that only one silent seat can have.

**What it costs.** Nothing known. The pages that were signed during the cut still go two to three times.

**Test.** `ThinLinksTest.anAuthorStoresItsBacklogWhileItsLoadGoesOn`.
