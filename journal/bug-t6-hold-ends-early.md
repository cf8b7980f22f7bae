# T6, L13: a hold ends early after a long outage. Open

**How it shows.** Above 300 seats, if no majority tallies for over 11 minutes, a block ends a life and a hold after its last *told* quorum, which can be up to a life early.
With a hold shorter than the stall, stale nodes also drop a block whose renewal was acknowledged, until it has been told.

**Cause.** Quiet accusations pass `Rules.tellableMillis` untold, and no node counts anything that old.

**Test.** `HeldBackPromisesTest.aHoldOutlastsAnOutageByAllTheVerdictsThatWereAcknowledged`, marked as expected to fail.

**Not fixed.** These were weighed on paper only.

| way | why not yet |
|---|---|
| Tell quiet accusations every few seconds | No outage gives warning, so this is telling everything, which 3,000 seats cannot bear |
| Lengthen a hold by the time that it was quiet | A block would outlast its hold with no verdict behind it, and nodes would have to agree on when the outage began |
| Tell them after the outage, for prefixes that are still blocked | The one exact way. Reporters and holders must read back a life and a hold, and nodes must count verdicts that are older than their evidence. The verdicts that they would join are gone too |
