# hidden-quorum

**Found by** a model that wrote none of the code, reviewing the documented limits.

**How it showed.** Four of 16 seats were acknowledged, all stopped for 12 minutes, and liars hid the pages for 10 s. Every honest node stayed `fresh` without the block.

**Cause.** A quorum was too late once the watermark had passed its life. After an outage the watermark does that in one step.

**Fix.** Lateness and the expiry of evidence go by the time in which the mesh has run, which its certificates show (`RunningTime`). Scoring keeps its horizon, so no verdict is scored twice.

**Test.** `HiddenPagesAfterAnOutageTest`, `RunningTimeTest`

**Cost.** For 11 minutes after an outage, nodes keep and refill the evidence from before it too.
