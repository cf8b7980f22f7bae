# retirement-makes-forgery-final: a thief led the seats that stayed to displace an acknowledged page

**Found by** a model that wrote none of the code, testing liars on real processes.

**How it showed.** Ten seats were cut six to four, and the six acknowledged a page. An operator, with the four, then retired three of the six. A thief with the author's key gave the four a rival, which they made final. After the heal all seven nodes gave the forgery, and the owner and both true holders did so with `local=true` too. Two runs of two failed. It passed with no retirement.

**Cause.** That of [growth-makes-forgery-final](growth-makes-forgery-final.md): heads turn final by the roster in force alone, and its quorum need not have an honest seat of those that acknowledged under the one before. That fix waits only after a growth, and never for a retired key.

**Test.** `ThiefAcrossRostersTest.aRetirementLetsNoThiefDisplaceWhatTheOldSeatsHaveAcknowledged`, and `lab/cases/logs/retirement-with-a-stolen-key.py`.

**Tried, and not kept.** `Terms.hiding` counted retired seats among the A − f that may hide a page, while over f of the seats that stay were unheard. The test passed. So did those of membership, replication and the roster scenarios, and 40 seeds of `any-roster`.

- **It stopped writes with no liar and no cut.** A model that wrote none of the code stopped one seat of seven, and retired two others. Every post got 503 until that seat was back, in two runs of two.
- A narrower rule waited only for two or more unheard seats. With it the script passed, in its one run. By arithmetic it spares that mesh, but still stops ten seats with three retired and two down.
- **It left the loss in two variants of the test.** If four seats are retired, only one true holder stays, and nobody waits for it. And if the thief forges as the cut begins, the four pledge under the old roster, and make the forgery final after the heal.

**Not tried.** To count final heads by both rosters until a log is taken over, never to take it over on its author's word, and to keep the earlier rosters of a forked log. That needs a way on for logs whose old quorum has been retired.

**Fixed since** by [sealing and handing over](../seal-and-handover.md) each roster. The four seats cannot close the old roster, so the retirement waits for the heal, and the closing has the true page.
