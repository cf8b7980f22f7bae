# rights-late

**Found by** the author of [the rule for late errors](../order-of-outcomes.md), in reading.

**How it showed.** A seat made 12 mistakes among 400 right verdicts. The mistakes were confirmed at once and the attacks 12 minutes later, and it stayed in debt.

**Cause.** Prompt and late debts were kept apart, and a closed minute of the first could not be netted again.

**Fix.** The search for a quorum's outcome now finds its prompt errors too, with their stamps. A node runs the prompt rule on those, with and without the late right verdicts. The difference is certified as a refund, which comes off the prompt debt. It saves nothing, and voiding the outcomes undoes it. It never covers errors that are still in the evidence.
Certifying each minute's prompt errors for a day was rejected by arithmetic: up to 4 MB to state again every 35 minutes.

**Test.** `LateOutcomesTest.attacksThatAreConfirmedLateMakeGoodMistakesThatWereConfirmedPromptly`, and the test after it.

**Cost.** The weight returns no sooner than 12 minutes after the mistakes. There is no refund for an error whose quorum leaves no outcome: a wrong clear of an attack that over f seats saw, or a prefix that had a quorum in the 10 minutes before. Nor is there for a debt from single confirmers. A seat that has repaid refundable errors itself can spend that refund on such errors.
