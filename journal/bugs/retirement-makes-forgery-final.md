# retirement-makes-forgery-final: a thief led the seats that stayed to displace an acknowledged page

**Found by** a model that wrote none of the code, testing liars on real processes.

**How it showed.** Ten seats were cut six to four, and the six acknowledged a page. An operator, with the four, then retired three of the six. A thief with the author's key gave the four a rival, which they made final. After the heal all seven nodes gave the forgery, and the owner and both true holders did so with `local=true` too. Two runs of two failed. It passed with no retirement.

**Cause.** That of [growth-makes-forgery-final](growth-makes-forgery-final.md): heads turn final by the roster in force alone, and its quorum need not have an honest seat of those that acknowledged under the one before. That fix waits only after a growth, and never for a retired key.

**Test.** `ThiefAcrossRostersTest.aRetirementLetsNoThiefDisplaceWhatTheOldSeatsHaveAcknowledged`, and `lab/cases/logs/retirement-with-a-stolen-key.py`.
