# Scaled seed 1509: nodes were apart for 10 s after a cut had healed

**Found by** the outside checks of `237feff`.

**How it showed.** One node lifted a block as the mesh fell apart. When 19 of 28 seats were together again, the others took 8.6 to over 10 s to lift. They said `stale` meanwhile.

**Cause,** traced on `237feff`. No node was alone for good: the lift was late. After 3.7 s to tally again, it began its wait anew, and 9 seats were away.
Those counted as spoken for only 4 s behind their holders' pages, because two drafts in a row had each waited out a cut (4.4 s and 11.8 s), which `Queueing` takes for overload.

**Fix.** That of [T2](t2-fresh-while-a-lift-waits.md): the wait ends with the holders' answers, and does not stretch with slow drafts.
Keeping such drafts out of the measure of load was tried first, and gained at most 0.6 s in the test.

**Test.** `LiftAfterAnOutageTest`. Its second case took 12.3 s on `237feff`, and the two took 11.1 and 12.8 s just before the fix. **Cost.** That of T2.

**Left.** In the test the answers come before the long cut. A lift whose answers all come after it still needs the 4 s in which nodes start to tally, and then three pages.
