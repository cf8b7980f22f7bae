# A1: a node that started on slow links never came up

**Found by** the outside checks of `237feff`.

**How it showed.** With 0.55 s of delay each way, a restarted node stayed `stale`, showed no pooled block and took no verdicts, while its peers were fresh.

**Cause.** An answer that took over a second gave no reading of the time, so the node never learned it.

**Fix.** Every answer is a reading. A slow one counts as the interval of its round trip, and moves the node's time no further than to its nearer end (`ClockReadings`).

**Test.** `TimeServiceTest#aNodeThatStartsWhileRoundTripsTakeOverASecondComesUp`, with a right and with a wrong clock.

On 7 real nodes, `slow-start` of `lab/promises` now keeps every promise (one run, seed 1).

**Cost.** A node whose own clock is wrong can be off by the delay of one way, until the links are quicker.
