# O17: a retired node said that it takes verdicts

**Found by** the outside checks of `237feff`.

**How it showed.** `writable` was true and `status` printed "takes verdicts", though every post failed.

**Cause.** It said only that the end of the log had been found.

**Fix.** It is false for a retired key.

**Test.** `OneKeyOneLogTest.aRetiredNodeDoesNotSayThatItTakesVerdicts`.

**Cost.** None.

**What is left.** A node that never hears of its retirement cannot say so.
