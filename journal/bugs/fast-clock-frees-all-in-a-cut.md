# fast-clock-frees-all-in-a-cut

**Found by** a model that wrote none of the code, testing cuts on real processes.

**How it showed.** A cut-off node restarted, and kept its certified block. Its clock then stepped two hours ahead, and it said `none` until the heal.

**Cause.** A guessed time followed the clock, also across a jump that the node had seen.

**Fix.** The guess is the time that this boot has kept, or else the earliest that the clock has said since the start. When it goes back, what it had ended is judged again. Other seats are still told the clock as it is, so an operator can put a start of all right.

**Test.** `TimeInACutTest.aClockThatStepsAheadAfterAStartEndsNoBlock`, `aFastClockThatIsPutRightAfterARebootBringsTheBlocksBack`

**Cost.** A node that boots in a cut on a slow clock keeps its blocks longer by that much, marked `stale`, even once the clock is put right.
