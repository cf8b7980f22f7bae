# pause-hides-a-watch-from-sensors

**Found by** a model that wrote none of the code, testing the sensor and the enforcers.

**How it showed.** In a pause during a promotion, a watched prefix got no second look, and its evidence was forgotten when the pause ended. 23 failures gave no verdict.

**Cause.** The sensor took every `paused` for a held-back block, and so `paused` to `early` for a block's end.

**Fix.** If a paused prefix has left a trace, the sensor asks for its support, and under 20% takes it as watched. `paused` to `early` ends nothing. A partner that goes straight to `paused` is vouched for, as one that is watched.

**Left.** A paused `early` block that ends within the pause still takes the evidence away. The event is that of a lift, whose date may come half a second later.

**Cost.** A question for each paused prefix that has a trace.

**Test.** `EndedBlocksTest.aPauseHidesNoWatch`, `norDoesItsEndTakeTheEvidenceOfAnEarlyBlockAway`, and the case.
