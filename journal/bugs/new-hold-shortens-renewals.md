# new-hold-shortens-renewals

**Found by** a model that wrote none of the code, testing the fix of [rule-change](rule-change.md).

**How it showed.** A shorter hold moved the `until` of 3,800 of 4,000 blocks back.

**Cause.** Their renewals were shown while they waited for a certificate, and were then claimed with the newest roster's span.

**Fix.** A renewal from before the roster keeps the span that its block's certificate states, so a restarted or new node needs no old roster. If the attack goes on, that renewal is certified before the newer one.
Seats endorse the new span for it too. They differ by seconds on when a roster took effect, and would otherwise agree on neither.

**Test.** `RuleChangesTest.aShorterHoldMovesNoEndOfARenewalThatWaits`

**Cost.** A liar who claims such a renewal first can give it the new span, but shortens nothing that is certified. A block that is first renewed just before a later roster gets its old span once more.
