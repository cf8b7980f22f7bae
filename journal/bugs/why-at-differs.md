# why-at-differs

**Found by** a model that wrote none of the code, testing the policy, the history and the alerts.

**How it showed.** `why --at` said `none` within a wider deny or watch.

**Cause.** With `--exact` it wanted a deny of that very prefix. For a watch it searched only the /24 or /48.

**Fix.** Denies follow the rule of the present. Watches are too many to record, and searching the logs for all 97 prefixes around an IPv6 address is too slow. So the history records at which lengths anything is watched, and those are searched.

**Test.** `AnswersAfterFaultsTest.thePastOfAPrefixWithinADenyIsDenied`, `thePastOfAnAddressWithinAWatchOfAnyWidthIsWatched`

**Cost.** One search for each such length. Older files lack the record, so for their times only the address and its /24 or /48 are searched.
