# One rule for weights

## The problem

Eight bugs had one root: several ledgers scored the same verdict, each by its own rules, and each in the order in which it heard things. Calendar minutes decided what was netted and what was shared.

## The rule

1. A **claim** is a seat's word on one side of a prefix, dated by its first verdict in 11 minutes. It is right if a quorum confirms it, and wrong if quorums confirm only the opposite.
2. A wrong claim is an **error**, unless 16 right ones make it good: those within a minute of it, up to its outcome, [however late they are confirmed](bugs/rights-late.md). Other right claims repay 4 errors a minute.
3. What over f seats get wrong within a minute, or on the same prefixes, is excused. So is what over f seats owe, but a seat that has been discredited for a minute [holds its place](bugs/extra-debtor-frees-all.md) and its debt.
4. The weight is 1 up to 5 errors, and halves with every 12 more.

Single confirmers give an estimate of the same debt, which never exceeds it. Late outcomes use the rule with a day for the minute. Times are rounded down to 10 s, and only the fading, 0.4% a step, goes by calendar minutes.

`ReferenceDebts` computes this over a whole record at once. `WeightRuleTest` compares the weights with it on 300 seeded records, which begin at any second and are heard in any order.

## Options

Only the chosen ones were built. The others were rejected by argument.

| for | option | against |
|---|---|---|
| a shared mistake | Score no prefix that over f seats got wrong | [Tried before](shared-mistakes.md): a smear is free once one honest seat is fooled |
| | Date each such verdict by the first | It parts a seat's errors from its own right verdicts, so 3% of errors sink the second seat |
| | **Net first, and date what is left by the first** | |
| the turn of the minute | Let neighbouring minutes lend right verdicts | A sleeper's free burst triples |
| | **A sliding minute, which ends at the outcome** | A liar that pads evenly can cover one burst with 110 s of right verdicts if nobody confirms for 50 s, where it had 60 s. Its steady rate is the same |

## What the reference found

- Opinions still took 15 errors from one of three seats that erred together on different prefixes. Their cap now takes the write-offs of the quorums' ledger, which liars cannot make up.
- Reading a failure showed that a verdict between an attack's quorum and that of its end was wrong, even a confirmer's own. Now neither side is.
- **A confirmer's say still depends on order.** The first to confirm that an attack is over contradicts a quorum until others follow. Its say has no relief, and returns at 5 errors a minute. The test holds says at full.
