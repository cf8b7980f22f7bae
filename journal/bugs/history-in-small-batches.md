# After a cut, nodes fetched the missed claims 28 kB at a time

**Found by** a run of `bench outages-and-restart` on 100 real nodes, at `c70dadfb`.

**How it showed.** After a cut of 50 s the smaller side took 4 to 16 s to be `fresh`, where 10 are promised. The slowest node was idle half the time.

**Cause.** It lacked about 1.5 MB of claims, and fetched them one batch after the other. In ten seconds the mesh sent 877 answers of 28 kB on average, and that node asked three times a second.
`AnswerWindow` sized a batch at twice the last answer, and halved that for each small one, as for a single claim or a short proof. It also took the time that an answer waited for CPU, at either end, for a thin link. So it stayed near its least, 32 kB, while the node received 1.5 MB a second.
The window held the refill back in the same way.

**Fix.** A question for more than 2 s of history gets the whole window, and is counted at that size. And the link's rate is at least half of that at which frames of all kinds have come in the last second. Liars can raise that only with bytes that the link really carries.

**What is not shown.** The simulator has few small answers, and there the change gains only a fifth: 3.6 and 3.7 s against 4.4 and 4.5, for 40,000 blocks at a delay of 0.4 s. The two parts were not measured apart.

**Tests.** `LongHistoryTest` and `AnswerWindowTest`.
