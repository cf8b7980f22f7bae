# weightless-seats-set-time

**Found by** a model that wrote none of the code, playing liars in the simulator.

**How it showed.** Four of 16 seats, with no credibility, moved the time on by two hours, which ended every block.

**Cause.** The time followed any f + 1 seats.

**Fix.** `LiarBound` also asks for 20% of the weight, when following, starting and proposing.

**Test.** `WeightlessSeatsTest`

**Cost.** Discredited seats no longer suffice to give a starting node the time.
