# Credibility in detail

Detail that [the manual](../../docs/README.md) leaves out, as it stood at `95dbc3a7`. [Why it is here.](../the-manual.md)

## The rule

A seat is worth at most 1, and starts there. Credibility follows from a **debt**,
counted in errors: the first 5 are free, and every 12 more halve it.

| debt | 5 | 6 | 17 | 29 | 45 | 100 | 120, the most |
|---|---|---|---|---|---|---|---|
| credibility | 1 | 0.94 | 0.5 | 0.25 | 0.1 | 0.004 | 0.001 |

Debt is learned in two ways, and the larger figure stands. Below, *f* is the most seats that are
under 20%: 599 of 3,000.

**From outcomes.** When confirmers who make a quorum agree on a prefix, each verdict that came before
them is scored, once. A wrong one adds an error. Sixteen right ones take one away, so error rates
under 6% cost next to nothing. Right verdicts are not saved up beyond their own minute, and they repay
at most 4 old errors a minute. Errors also fade, by half in 3 hours. A verdict that one quorum bore out
is not made wrong when a later one finds the prefix cleaned up.

**From opinions.** Most outcomes are confirmed by too few for a quorum. So each confirmer also has an
opinion of each reporter, from its own confirmations. A reporter's debt is the sum of the opinions
without the harshest *f*. One error is one error however many confirm it, and what one confirmer can
hold against a reporter, or in its favour, is capped. An opinion lapses after 11 minutes without news,
and the debt that it led to falls by one error a minute.

**Shared mistakes.** Only *f* seats can be under full credibility at a time, or one if *f* is 0. A mistake
that more seats share means a fooled or faulty fleet, and sinking them all would stop real blocks too. So:

- After each minute, every debt from outcomes is written down by as much as the next debtor after the *f*
  largest owes beyond its free 5. Usually that is nothing. Before that, the same is done to what the debts have gained in
  that minute, so that a mistake of the fleet repays nobody's older lies.
- Opinions do not hold a prefix against anyone if more than *f* seats were wrong about it.
- When a table of weights is made, the first step is applied once more, to the final debts and under the roster
  then in force. That alone gives the bound, also after a restart, a catch-up or a change of roster.

A seat that has forked is one of the *f*. It weighs 0 even if more have forked. `repmesh status`, the metric
`repmesh_shared_errors` and an alert say when errors are being excused.

**Say.** A confirmation weighs its author's weight times a second credibility, kept in the same way
for confirmations against quorums. A confirmer that contradicts a quorum loses its say, unless more than
*f* did. A retired seat has none, and its opinions go with it; debts that it helped to establish stay. A benign
confirmation is also a clear verdict, and is scored as one.

**New seats and guests.** A new seat weighs by its record, like a founder, from the moment that it
counts. Until then it is on *probation*: its verdicts are scored, but it weighs 0 and has no say. A guest
is on probation for good, and the credibility shown for it starts at 0.17. A new key keeps its seat's
record. A seat that is proved to have forked weighs 0 until it has a new key.

**One weight for all.** Each node *estimates* every debt from its own evidence, in eighths of an error,
and the mesh certifies those over 5 again in each minute. Weights and says follow from the certified debts.

- A fall counts once it is certified. A rise counts within 10 s more.
- After a start or a cut, a node starts from the certified debts. Debts fade only while the mesh runs.
- A guest's record is not certified, so what a node shows for it starts again then.

## The arena

`./repmesh arena` plays attacks to the real evidence and credibility of one honest node, in simulated time, and takes its estimates as certified a second later.
It exits 1 if a promise breaks. `--study` chooses among its questions, and `attacks` compares the rule with voting, Beta, EigenTrust and PeerTrust.

A bout lasts 20 minutes. Each minute 12 attackers are each seen by 35% of the honest sensors, 3% of
honest verdicts are false, and 30% of the seats confirm each outcome. `Attack.java` defines the 17 attacks. Each ends with one blow, in which all liars smear a new prefix and clear
two blocked attackers.

The journal has its results.

## Limits

- **Aimed bait works.** Traffic that fools at most *f* honest sensors sinks them, since they look exactly like
  liars. That makes blocks harder until they have recovered.
- **Liars can hide in a shared mistake.** It excuses their errors of the same minute too. Their old ones are repaid by as much as the fooled seats differ among themselves. If
  *f* seats are sunk, one more is enough to make it shared. At full weight they still cannot block or lift.
  Where no quorum confirms, a lie is free if more than *f* seats join in it, honest ones included.
- **Few confirmers teach little.** No more than *f* of them can never sink a liar, since they look exactly like a ring of slanderers.
- **Confirm attacks as well as mistakes.** If only mistakes are ever confirmed, every sensor's record
  is all errors.
- A liar whose lies are under 6% of its confirmed verdicts in the same minute keeps its weight.
- A wrong verdict costs the same whatever its confidence.
- A confirmation judges only verdicts of the last 10 minutes, but for late outcomes.
- A node holds 1,024 confirmations per seat from the last 11 minutes, or more in a mesh under 512
  seats. A seat's excess is logged, but teaches nothing.

## What a late outcome costs a seat

An outcome is a fact, and never a weight. Each node checks a signed page for every verdict, and applies the usual rule with a day in place of a minute:

- A seat counts once for each outcome and side, however often it repeated itself. No verdict is under two outcomes.
- Sixteen right verdicts make good one error of their day, and repay at most 4 older ones. That day, in UTC, is that of the verdict's stamp.
- Errors halve in a week from when the outcome was given. So 60 leave a credibility of 0.04, and 0.06 a day later.
- **At most *f* seats are under full weight.** With more debtors, the next largest debt comes off every debt, even if they erred on different prefixes. So *f* others with 60 errors free a liar with 60. `status` and `repmesh_shared_errors` then say so.
- A quorum's outcome is held against nobody if more than *f* were wrong, since the prefix may have been cleaned up.
- Of a seat's prompt and late debts the larger stands, and not their sum. Right verdicts that were confirmed promptly [make good late errors too](../order-of-outcomes.md).

A weight moves about 11 s after the outcome, or after the search if that takes longer. A quorum on a prefix that was also accused in the last 10 minutes waits up to 10 more, so that one search serves many.

## Threats to late outcomes

| who | can | cannot |
|---|---|---|
| The thief of `--needed` policy keys | Sink up to *f* seats by lying about verdicts that they really gave, which makes blocks harder. With *f* sunk, other liars are excused. Reverse true outcomes. Fill the room for outcomes, and keep every node searching | Cause a pooled block or a lift: no weight is over 1, and the bar is a share of the seats. Make up a verdict. Keep a seat down once a roster has removed the keys |
| The thief of one key | | Give an outcome |
| Liars who hold a log's pages | Delay the search, by silence or by leaving gaps in their own logs | Hide a wrong page while one honest seat has a copy, or a right one while its author or an honest witness is up |
| Liars who are all the witnesses of an honest seat | Have its errors counted without its right verdicts, until the seat itself has been read | Make that last while the seat is up |
| A liar | Earn right verdicts by copying, or, if it has been silent, by dating them back | Weigh more than 1, or gain by pages that are not in its log |
| The thief of a seat's former key | | Add errors to that seat |

## Bounds of late outcomes

| | |
|---|---|
| Signed outcomes | 10,000 in 30 days, apart from the policy's other entries. `policy renew` takes as much room again |
| Quorums | The newest 4,096 that judged a verdict, and 8,192 of the last day. With more in a day, a quorum looks back only to the oldest of those |
| Searching | 8 MiB/s of a node's own disk. A wide stretch of time in a busy mesh takes minutes, and newer outcomes wait for it |
| Proofs | One page for each seat, side and outcome, at about 2,000 a second, of which 500 right ones, and over 32 new links a second |
| A start | Nothing is saved, so the node searches and fetches all again. Meanwhile it upholds the certified debts, and bears out no new ones |
| Archived pages | They are not searched, and what they proved is forgotten as nodes restart. Set `retain_days` to 30 more than your desk looks back |
| The index | About 2.4 bytes for each stored entry, in `vault/`. It is deleted after 61 days, or as the pages are archived |

Guests are not scored. The journal has the measurements, and those of `repmesh arena --study desk` beside the rival rules.
