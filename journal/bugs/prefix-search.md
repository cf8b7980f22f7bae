# Three liars could hide an entry from a search

**Found by** a model that wrote none of the code, reading the stated limits.

**How it showed.** Among 16 seats, a node without the log asked three liars, and called their empty answer `complete`.

**Cause.** A search asked three holders at any size.

**Fix.** It is complete only as far as the node's own copy reaches, or over f holders do. A node without a whole copy asks f + 3.

**Test.** `InquiriesTest.norDoAllTheLiarsThatTheMeshTolerates`.

**Cost.** At 3,000 seats such a search fetches each matching page 600 times, though it checks its signature once. Liars can slow it to a page an answer.
