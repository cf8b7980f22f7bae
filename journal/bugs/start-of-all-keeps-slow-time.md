# start-of-all-keeps-slow-time

**Found by** a model that wrote none of the code, trying to break [the fix of restarts in a cut](restart-in-a-cut-drops-blocks.md).

**How it showed.** Four seats had started on clocks an hour slow. The clocks were put right, and all were restarted, one of them 10 s before the rest. The mesh stayed an hour behind.

**Cause.** The first node took itself for cut off, and resumed the time that its boot had kept. It refused only if the clock had leapt while it was down. A keeper outranks all clocks.

**Fix.** It resumes only if its clock is at most a minute ahead of that time. The clock is no longer saved.

**Test.** `WrongClocksTest.aStartOfAllMendsATimeThatIsBehindThoughOneNodeStartsFirst`, and the case of this name.

**Cost.** A node whose clock is over a minute fast, and that restarts in a cut with f keepers or fewer, keeps its blocks but pools nothing new, as after a reboot.
