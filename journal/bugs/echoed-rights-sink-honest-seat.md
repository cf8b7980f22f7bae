# One liar sank a seat by repeating all of a desk's confirmations

**Found by** a model that wrote none of the code, trying to break the fix of [echoed errors](echoed-errors-sink-honest-seat.md).

**How it showed.** A seat accused 60 prefixes wrongly, and 20 s later 1,940 rightly. One honest desk of 7 confirmed each at once. A liar repeated all 2,000 confirmations, and the seat fell to 0.05. It did so under `f155936a` too.

**Cause.** A right verdict that a quorum confirmed made good no error whose outcome came before it. One that single seats confirmed did. Liars choose which of the two it is.

**Fix.** That rule is deleted: the minute no longer ends at the outcome.

**Options that lost,** both by argument. One was to end the minute only at a wide quorum, and the other to let `OwnRights` take a narrow quorum's right verdicts. But k honest desks and f echoes look like k + f honest desks. If k desks leave a seat its weight, [the bound](../../docs/credibility.md#what-liars-can-add) asks the same of k + f, and so of any number. Either option only moves the attack to a mesh with more desks.

**What it costs.** A caught liar can win its weight back with 16 confirmed right verdicts for each lie, if it gives them within a minute of that lie. It could always give them beforehand. Later ones repay 4 errors a minute, as before.

**Tests.** `EchoTest.norIfTheRightVerdictsFollowTheOutcomeOfTheErrors`, and the property after it. `WeightRuleTest.thoseAfterAFallRepayOnlyFourErrors` asserted the deleted rule, on a record that two desks and one echo make. `thoseAMinuteAfterAFallRepayOnlyFourErrors` takes its place, and `ReferenceDebts` follows the new rule.
