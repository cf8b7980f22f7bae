# Outcomes that come late

*Status: stands. Subject: credibility.*

## The problem

On nine real nodes a seat made 60 false accusations, five nodes confirmed them benign 12 minutes later, and its credibility stayed 1.00. Evidence lasts 11 minutes, and a desk is not a quorum.

## Options

Only the chosen ones were built. The others were rejected by argument.

| question | rejected | why | chosen |
|---|---|---|---|
| How is a verdict scored once, when debts merge by maximum? | A certified running debt, with a cursor into the outcomes | Outcomes need an order, and the mesh has none. A thief's outcomes could not be undone | The debt is a function of two sets: outcomes, and proved verdicts. The price is that a start fetches all proofs again |
| | Add late errors to prompt ones | Nobody remembers which verdicts were scored promptly | The larger debt stands. So 30 of each kind count as 30 |
| Who finds the pages? | Ask a few witnesses, as `why` does | Liars choose their seats, and can be all 40. And a holder would search once for each asker | Every seat searches its own disk once, and every node reads every list that has news |
| | Gossip the pages | Every node would have to store them for 30 days | |
| What bounds the proofs? | The newest so many for each seat | A liar pushes its errors out with right verdicts | Only the number of outcomes, and a rate |
| | So many in all | Liars fill it, and buy an amnesty | |
| How does a quorum outlast the history's hour? | Each node saves what it saw | A wiped node never learns it | A finding that is stated again on its own certificate |
| Which quorums look back? | Only those with no recent accuser | One sunk seat that repeats the ring's old lies would shield them all | All with at most f. Those with any are batched |
| From when do errors fade? | The verdict | 60 errors of 29 days ago would be 3 | The outcome |

## What failed

An outcome was to count once W seats' lists were read. A test wiped four of six disks and let a liar show only an honest seat's 11 errors, and not its 189 right verdicts. The seat lost weight at every node: empty disks had truthfully found nothing.
A seat now says that it has searched only once its disk has been repaired.

The first version took a signature as proof, as `why` does. Reading it again showed that a liar could sign right verdicts once it knew the outcomes, and show them to nobody who had its log; and that the thief of a replaced key could sign wrong ones for ever.
Those pages are now proved against the log's head. To wait for such proofs would let one slow liar hold up every outcome, so a right verdict is credited first, and loses that if a proof fails.

## Measured

Six whole nodes in simulated time: 10.4 to 11.2 s from the acknowledgement to the new weight at all, of which 10 are the rule's wait.
128 whole nodes in simulated time, where the liar and all its 16 witnesses answered nobody: 11.2 s, from the copies of 12 others. An honest seat with 11 errors and 180 right verdicts never lost weight.
That run proved 7,020 right verdicts, and sent each node 12 MB for 41 pages, since a page came again for each find. A node now takes all that a page proves. **Nothing larger was run.** By arithmetic, dialling W of 3,000 seats takes up to 56 s when all have finds.
Five real nodes on a busy machine, one run: 60 outcomes from a file, and every node logged the seat as discredited 12.5 to 13.6 s after their date.

## The slow desk

`repmesh arena --nodes 500 --seeds 1 --study desk`. A seat gives 240 verdicts a day, and an honest one errs in 3%. The desk looks into 1% of all verdicts about five hours later. The scoring is the real one, and the search is not played.
Debts were then in whole errors; with eighths and 2 seeds, the repmesh figures for day 7 are within 0.2. Each figure is the percentage of all weight that 10% liars hold after days 1, 3 and 7. Rivals get their best parameters after the fact. Under repmesh no honest seat was ever under 1.0.

| liars | repmesh | Beta | EigenTrust | PeerTrust | EigenTrust, desk pretrusted | Beta, desk the only rater |
|---|---|---|---|---|---|---|
| smear together | 0.23, 0.01, 0.01 | 84, 84, 84 | 18, 18, 18 | 0, 0, 0 | 0, 0, 0 | 0.01, 0, 0 |
| half true | 2.2, 0.02, 0.01 | 10, 10, 10 | 10, 10, 10 | 9, 9, 9 | 0.03, 0, 0.01 | 0.70, 0.73, 0.75 |
| 90% true | 10, 9.4, 6.1 | 10, 10, 10 | 10, 10, 10 | 10, 10, 10 | 0.79, 0.81, 0.81 | 4.3, 4.8, 4.8 |
| true until day 7 | 10, 10, 0.25 | 10, 10, 10 | 10, 10, 10 | 10, 10, 10 | 0.97, 0.97, 0.87 | 10, 10, 0.84 |
| silent after day 1 | 0.23, 0.21, 0.82 | 84, 74, 73 | 18, 18, 18 | 0, 0, 0 | 0, 0, 0 | 0.01, 0.01, 0.01 |
| true after day 1 | 0.23, 0.33, 3.0 | 84, 10, 10 | 18, 11, 10 | 0, 7.1, 11 | 0, 0.35, 0.72 | 0.01, 1.3, 3.4 |
| each lies alone | 10, 9.2, 6.5 | 83, 83, 83 | 18, 18, 18 | 0.67, 0, 0 | 0, 0, 0 | 1.1, 0.13, 0.05 |

By day 7 it beats voting (10), Beta and EigenTrust in every row, and PeerTrust wherever liars also tell truths. **It does not beat the two rules that are told to trust the desk:** of seven rows it wins three against the one, and one against the other.
Pretrusted EigenTrust leaves seats that have never lied a tenth of their share, so it is mostly rule by the five chosen. The worst row is the last: a desk sees 2.4 of a lone liar's lies a day, and a debt counts errors where a rate would see that all are lies.
A rate would also sink an honest seat for its first mistake, if the desk has seen nothing else of it. That was not tried.

## Open

An independent tester found both. They were [fixed later](order-of-outcomes.md).

- **mistakes-last.** A confirmer's goodwill is capped at one error, against sleepers. So 30 mistakes that follow 1,000 attacks leave opinions of 15 errors, though the quorum's own count is 0. To leave out of opinions what a quorum has judged would end it, but changes the arena's results, and was not tried.
- **late-errors-alone.** A widely seen attack is scored promptly and never searched for, so a late record can hold a seat's mistakes and none of its right verdicts. A cure needs a certified count of each day's prompt right verdicts.
