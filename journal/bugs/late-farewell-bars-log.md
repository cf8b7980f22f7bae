# A pause at a retirement left a log without an end

**Found by** a model that wrote none of the code, testing the fixes of rosters.

**How it showed.** 3 of 7 seats were retired while one of them was paused for 2 s. A plain read of its log was a 503 for good, and it never learnt of the roster.

**Cause.** The others waited a second for its farewell, and then closed its link.

**Fix.** The timer is gone. A leaver's old link stays, for listening only, until it has spoken or every log has been taken over. A seat that was off still cannot speak later: a thief of its discarded key could then end its log early, and a 503 is better than that.

**Test.** `TakeoverTest.soDoesThatOfASeatThatWasPausedAsItWasRetired`, and its case.

**Cost.** A retired key can hold a mute connection open meanwhile.
