# T6, L13: a hold ends early after a long outage. Open

**How it shows.** Above 300 seats, if no majority tallies for over 11 minutes, a block ends a life and a hold after its last *told* quorum, which can be up to a life early.
With a hold shorter than the stall, stale nodes also drop a block whose renewal was acknowledged, until it has been told.

**Cause.** Quiet accusations pass `Rules.tellableMillis` untold, and no node counts anything that old.

**Test.** `HeldBackPromisesTest.aHoldOutlastsAnOutageByAllTheVerdictsThatWereAcknowledged`, marked as expected to fail.

**Not fixed.** The first two were weighed on paper, and the third was tried.

| way | why not yet |
|---|---|
| Tell quiet accusations every few seconds | No outage gives warning, so this is telling everything, which 3,000 seats cannot bear |
| Lengthen a hold by the time that it was quiet | A block would outlast its hold with no verdict behind it, and nodes would have to agree on when the outage began |
| Tell them after the outage, for prefixes that are still blocked | The one exact way. Reporters and holders must read back a life and a hold, and nodes must count verdicts that are older than their evidence. The verdicts that they would join are gone too |

**The try.** In 90 lines, a node whose tally started read its own log back a life and a hold, and told each accusation that was newer than its block's quorum. Nodes counted those in a table beside the evidence.
The format allows such ages. With that the test passed. It was not kept:

- With one of the six accusers still dead, the hold was as short as before. Holders would have to read back as far, and tell by excerpts.
- Notices are dropped for a quorum that old. So at the edge of the threshold nodes could differ on the end of a hold, and liars could bring that about with no outage (by reading).
- At 3,000 seats it is up to 46,000 blocks times 630 accusers or more, right after the outage. Unpaced, that is twice the rate that filled a node (model), and the table has no bound.

What is left to try: tell them a few minutes before each hold ends, by the prefix, through holders too, and let notices reach back as far for a block that is held.
