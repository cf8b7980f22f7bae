# O8: a local block stayed in the firewall after it had ended

**Found by** the outside checks of `237feff`.

**How it showed.** Above 300 seats, for up to a life, while the API no longer listed it.

**Cause.** Own accusations expired from the head of a queue that was in the order of arrival. One that was told late went to its end.

**Fix.** They are ordered by when they end.

**Test.** `LocalBlocksAfterRestartTest.aLocalBlockThatIsToldLateEndsOnTime`.

**Cost.** About 60 bytes more for each own accusation of 0.8 or over, and twice that from 0.95.

**What is left.** Nothing known.
