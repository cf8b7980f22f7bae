# One rule for weights

*Status: stands. Subject: credibility.*

## The problem

Eight bugs had one root: several ledgers scored the same verdict, each by its own rules, and each in the order in which it heard things. Calendar minutes decided what was netted and what was shared.

## The rule

1. A **claim** is a seat's word on one side of a prefix, dated by its first verdict in 11 minutes. It is right if a quorum confirms it, and wrong if quorums confirm only the opposite.
2. A wrong claim is an **error**, unless 16 right ones make it good: those within a minute of it, [also after its outcome](bugs/echoed-rights-sink-honest-seat.md), [however late they are confirmed](bugs/rights-late.md). Other right claims repay 4 errors a minute.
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
- The first to confirm that an attack is over [lost its say](bugs/first-confirmer-loses-say.md). A say is that of the moment, so the test holds all at full.

## The arena

All studies but search were run at 100 seats with 2 seeds, before and after. Outside fooled, no share moved by over 0.01 points, bait caused 159 mistaken blocks for 158, and the least honest seat with 10% and 20% errors gained 0.005 and 0.013.

| study fooled | before | after |
|---|---|---|
| Attackers blocked after aimed bait | 92.75% | **82.49%** |
| After bait in turns | 98.82% | **96.53%** |
| Honest seats under 0.5, an hour after bait in turns | 0 | **4** |
| A caught liar's weight after 2 s, in those two | 0.97, 1.0 | 1.0, 1.0 |
| The same after thin spoofing | 0.027 | 0.004 |
| Seconds for which two viewers are a point apart: thin spoofing, aimed bait, bait in turns | 2, 2, 61 | **10, 63,** 2 |

**The study now exits 1,** since it asks for 85% of an unfooled mesh's blocks (aimed-bait-lasts). The old figures came from [extra-debtor-frees-all](bugs/extra-debtor-frees-all.md): the liar that is caught in minute 15 freed all 19 honest debtors.
With that liar moved to minute 59, the old code gives 79.76%, 96.81% and 4 seats. Baited seats write the log of caught liars, so only a faster repayment for both would raise the figure. The limit was left as it is.

## Left

**order-still-matters.** Where no quorum confirms, an opinion is a running count of 16 bits, and the highest charge falls by an error a minute. With 100 seats and 3% errors, a seat whose mistakes were confirmed 12 s before its attacks fell to 0.18.
Letting an opinion hold as much goodwill as grudge was built. That seat still had 0.18, and a sleeper with 270 lies kept 1.0 where it now has 0.03. It was dropped.
Counting such right verdicts in the cap would let one friend excuse any liar. An exact cure needs each confirmer's counts for each seat and slot, which at 3,000 seats is 650 million.
That guess was wrong: only debtors need the counts, and [they can be made on demand](bugs/order-still-matters.md).
