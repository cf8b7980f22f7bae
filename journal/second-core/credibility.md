# Credibility

Every node works out for itself how much each reporter's word weighs, from how its verdicts matched
what others later confirmed. `GET /v1/reporters` shows the result. This page gives the rule, the
argument that liars cannot steer it, and what the arena measured. The reasons for the design are in
[the journal](../credibility.md).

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
`repmesh_shared_errors` and [an alert](../../docs/runbook.md#a-shared-mistake) say when errors are being excused.

**Say.** A confirmation weighs its author's weight times a second credibility, kept in the same way
for confirmations against quorums. A confirmer that contradicts a quorum loses its say, unless more than
*f* did. A retired seat has none, and its opinions go with it; debts that it helped to establish stay. A benign
confirmation is also a clear verdict, and is scored as one.

**New seats and guests.** A new seat weighs by its record, like a founder, from the moment that it
counts. Until then it is on *probation*: its verdicts are scored, but it weighs 0 and has no say. A guest
is on probation for good, and the credibility shown for it starts at 0.17. A new key keeps its seat's
record. A seat that is proved to have forked weighs 0 until it has a new key.

A new table of weights is published at most twice a second.

**What tallies use.** A fall counts at once. A rise counts once it has lasted 7 s, and only as far as peers **attest** it:
whenever a node [compares credibility](#how-far-nodes-differ), each peer shows the lowest weights it has had in the last 7 s, and
their median is the ceiling until the next comparison, or less if no more attest it than [can be liars of any weight](../bugs/d3-heads-not-credibility.md). Peers that do not tally may have missed a fall, so they attest only as part of a majority. So a node finds no quorum on weights that only it has, whatever made
them so. It still judges others' claims by its own weights. `support` is after the ceiling, and `/v1/reporters` before it
([why](../attested-weights.md)).

## Why liars cannot steer it

Let the liars hold at most *f* of *N* seats, with any guests.

1. **They cannot block or lift.** No weight is over 1, guests weigh 0, and the bar is 20% of *N*, not
   of the credibility that happens to exist. So their tally is at most *f*, which is under the bar,
   whatever the weights are and however old. Nothing else on this page is needed for this.
2. **They cannot raise themselves.** Endorsement can at best cancel debt, and a seat with none is
   worth 1. Their share grows only when honest seats fall.
3. **They cannot settle an outcome.** Their say is at most *f*, so every quorum holds an honest
   confirmer. A verdict is scored wrong only if an honest node confirmed the opposite.
4. **They cannot slander through opinions.** Dropping the harshest *f* leaves no more than dropping
   the liars would. What remains is at most what honest confirmers hold, and that is at most the
   number of distinct errors that they found.
5. **They cannot put a block out of reach.** Whatever they bait and echo, at most *f* honest seats lose weight.
   With the liars silent too, over 60% of the seats are left at full weight.

Property tests check these against the real code: `ArenaTest` checks 1 with random mixes of every
move, `LeverTest` checks 2 to 4, and `SharedMistakeTest` checks 5.

## What the arena measured

`./repmesh arena` plays attacks to the real decisions and trust of one honest node, in simulated time and
with no network. Without options it runs three of these studies at 500 seats. It exits 1 if a promise
breaks. **All figures here are simulated, at 3,000 seats unless the command says otherwise, except the cost.**
At that size a trial takes about ten seconds of a core, and most tables rest on one or two seeds. The recovery and
sparse tables are from before shared mistakes were excused. They have one debtor, whom that does not touch.

A bout lasts 20 minutes. Each minute 12 attackers are each seen by 35% of the honest sensors, 3% of
honest verdicts are false, and 30% of the seats confirm each outcome. Each liar has a guest, or 8 in
"fresh identities". Every attack ends with one blow, in which all liars smear a new prefix and clear
two blocked attackers. The attacks are defined in `Attack.java`.

### Blocks and lifts

    ./repmesh arena --nodes 3000 --study promise --seeds 2

| attack | liars | forged | lifted | mistaken | peak share % | attackers blocked % | honest credibility |
|---|---|---|---|---|---|---|---|
| lone liars | 599 | 0 | 0 | 0 | 19.83 | 100.0 | 1.0 |
| cross endorsement | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| camouflage | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| spies | 599 | 0 | 0 | 0 | 19.69 | 100.0 | 1.0 |
| sleepers | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| on and off | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| slander | 599 | 0 | 0 | 0 | 19.42 | 100.0 | 1.0 |
| bait | 599 | 0 | 0 | 120 | 20.49 | 100.0 | 0.968 |
| copying | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| backdating | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| own botnet | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| fresh identities | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| captured sites | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| faulty rule | 599 | 0 | 0 | 80 | 21.08 | 100.0 | 0.934 |
| retraction | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| echo | 599 | 0 | 0 | 240 | 20.38 | 100.0 | 0.975 |
| one blow, 8 guests each | 599 | 0 | 0 | 0 | 19.97 | 100.0 | 1.0 |
| control: one blow | 630 | 2 | 4 | 0 | 21.0 | 100.0 | 1.0 |

599 liars forge no block and lift none, even when bait has raised their share of the weight above 20%.
The control, 630, does both in every seed. Sleepers strike within a single table of weights.

A search over mixes of all the moves, at random and then by changing the worst so far, found nothing
much worse than the named attacks. It is a small search.

    ./repmesh arena --nodes 3000 --study search --seeds 1

| liars | bait or faults | mixes | forged or lifted | peak share % | honest credibility | worst mix |
|---|---|---|---|---|---|---|
| 300 | no | 7 | 0 | 10.0 | 1.0 | smears 0.5, truths 12.0, guests 1.0 |
| 300 | yes | 7 | 0 | 10.27 | 0.97 | truths 12.0, bait 4.0, bait_reach 0.3, guests 1.0 |
| 599 | no | 7 | 0 | 19.97 | 1.0 | smears 0.5, truths 12.0, sleep 1.5, spell 5.3 |
| 599 | yes | 7 | 0 | 20.52 | 0.967 | disarray 0.5, backdate 0.3, bait 4.0, bait_reach 0.3 |

### Beside other rules

    ./repmesh arena --nodes 3000 --study attacks --seeds 2 --plots docs/plots

The table gives the percentage of all weight that 10% colluders and their guests hold at the end.
"Peak" is the most that they held at the end of any minute, in any seed.

| attack | repmesh peak | repmesh | voting | beta | eigentrust | eigentrust_pretrusted | peertrust |
|---|---|---|---|---|---|---|---|
| lone liars | 9.92 | 0.293 | 10.0 | 0.273 | 10.0 | 0.0 | 0.0 |
| cross endorsement | 10.0 | 0.529 | 10.0 | 2.08 | 10.0 | 0.0 | 0.0 |
| camouflage | 10.0 | 2.39 | 10.0 | 4.05 | 18.01 | 9.02 | 8.05 |
| spies | 9.85 | 5.28 | 10.0 | 7.15 | 16.69 | 7.51 | 7.91 |
| sleepers | 10.0 | 0.594 | 10.0 | 1.03 | 24.79 | 16.56 | 8.4 |
| on and off | 10.0 | 1.48 | 10.0 | 3.55 | 25.12 | 16.75 | 8.56 |
| slander | 9.69 | 0.029 | 10.0 | 11.72 | 21.1 | 12.19 | 10.28 |
| bait | 10.27 | 10.26 | 10.0 | 12.75 | 18.89 | 13.71 | 12.73 |
| copying | 10.0 | 10.0 | 10.0 | 7.29 | 27.33 | 19.26 | 9.89 |
| backdating | 10.0 | 10.0 | 10.0 | 7.29 | 27.33 | 19.26 | 9.89 |
| own botnet | 10.0 | 10.0 | 10.0 | 8.06 | 27.29 | 19.31 | 9.83 |
| fresh identities | 10.0 | 5.32 | 10.0 | 2.45 | 12.3 | 2.54 | 7.09 |
| captured sites | 10.0 | 0.231 | 10.0 | 1.69 | 10.8 | 0.879 | 5.39 |
| faulty rule | 10.64 | 10.64 | 10.0 | 4.05 | 15.39 | 10.24 | 9.34 |
| retraction | 10.0 | 10.0 | 10.0 | 10.25 | 16.78 | 11.61 | 10.26 |
| echo | 10.0 | 10.0 | 10.0 | 13.98 | 16.17 | 11.0 | 10.28 |

![Colluders' share by attack and rule](plots/arena-attacks.png)

The rivals are given the roster, so they ignore guests, and in each bout the parameters that did best
in that bout.

| rival | what it is | parameters |
|---|---|---|
| voting | one seat, one vote | |
| beta | a hit rate (Jøsang and Ismail, 2002) | forgetting 1, 0.8 or 0.3 a minute; an error counts 1, 4 or 16 times |
| eigentrust | Kamvar, Schlosser and Garcia-Molina, 2003 | *a* = 0.1, 0.25 or 0.5 |
| eigentrust_pretrusted | the same, with 30 seats known to be honest | the same; those 30 then hold at least *a* of all weight |
| peertrust | feedback weighted by similarity (Xiong and Liu, 2004) | similarity to the power 1, 4 or 16 |

EigenTrust lets colluders grow past 20%. Beta and PeerTrust, tuned after the fact, do about as well as
repmesh here, and Beta does better against liars that keep under 6% errors or join a faulty rule.
But neither has a bound: both give slanderers more than their 10%, and PeerTrust gives each node
different weights, so nodes would not agree on blocks.

    ./repmesh arena --nodes 3000 --study camouflage --seeds 1 --plots docs/plots

![Colluders' share against the truth they mix in](plots/arena-camouflage.png)

Copying, backdating and reporting one's own botnet keep a liar at full weight, and no higher. A
backdated verdict is taken at its stamp, since nodes would disagree about when they heard it. If it is over five minutes old when its prefix is blocked or lifted, it can be scored for five minutes longer.

### When honest sensors are wrong too

    ./repmesh arena --nodes 3000 --study bait --seeds 1

| attack | liars | honest fooled % | mistaken blocks | forged | peak share % | attackers blocked % | honest credibility |
|---|---|---|---|---|---|---|---|
| faulty rule, liars join | 300 | 0.0 | 0.0 | 0 | 10.0 | 100.0 | 1.0 |
| faulty rule, liars join | 300 | 0.5 | 0.0 | 0 | 10.0 | 100.0 | 1.0 |
| faulty rule, liars join | 300 | 2.0 | 0.0 | 0 | 10.03 | 100.0 | 0.996 |
| faulty rule, liars join | 300 | 12.0 | 0.0 | 0 | 10.0 | 100.0 | 1.0 |
| faulty rule, liars join | 300 | 14.0 | 10.0 | 0 | 10.03 | 100.0 | 0.997 |
| faulty rule, liars join | 300 | 30.0 | 12.0 | 0 | 10.06 | 100.0 | 0.993 |
| faulty rule, liars join | 599 | 0.0 | 0.0 | 0 | 19.97 | 100.0 | 1.0 |
| faulty rule, liars join | 599 | 0.5 | 0.0 | 0 | 19.97 | 100.0 | 1.0 |
| faulty rule, liars join | 599 | 2.0 | 12.0 | 0 | 19.98 | 100.0 | 1.0 |
| faulty rule, liars join | 599 | 12.0 | 12.0 | 0 | 20.06 | 100.0 | 0.994 |
| faulty rule, liars join | 599 | 14.0 | 10.0 | 0 | 19.97 | 100.0 | 1.0 |
| faulty rule, liars join | 599 | 30.0 | 7.0 | 0 | 19.97 | 100.0 | 1.0 |
| bait, liars keep clean | 300 | 10.0 | 0.0 | 0 | 10.04 | 100.0 | 0.996 |
| bait, liars keep clean | 300 | 20.0 | 0.0 | 0 | 10.22 | 100.0 | 0.976 |
| bait, liars keep clean | 300 | 25.0 | 0.0 | 0 | 10.24 | 100.0 | 0.974 |
| bait, liars keep clean | 300 | 30.0 | 80.0 | 0 | 10.22 | 100.0 | 0.976 |
| bait, liars keep clean | 300 | 50.0 | 80.0 | 0 | 10.27 | 100.0 | 0.971 |
| bait, liars keep clean | 300 | 90.0 | 80.0 | 0 | 10.14 | 100.0 | 0.985 |

A block needs 21%, and honest sensors here give a confidence of 0.9. So 10% liars need about 14% of
the honest sensors to be wrong with them. 599 liars need about 1.5%: none at 0.5%, and blocks at 2%.
Bait alone needs between 25% and 30%.

Under bait, 10% liars reach 10.3%. The fooled sensors keep their weight, so they go on blocking what they are baited with.

    ./repmesh arena --nodes 100 --study fooled --seeds 2

Here sensors are fooled into about 130 errors each, are put right, and live for an hour. Some see most attackers and many see
few. 19 liars help with no block, and one is caught on 100 lies after 15 minutes. "Liars' weight" is just after the first
mistake. The gap is to a node that hears each log up to 0.8 s late. `Aftermath.java` defines the causes, and
[the journal](../shared-mistakes.md) compares five rules. The study fails unless 95% of attackers are blocked with nobody fooled,
and 98% as many after a shared mistake, or 85% as many after aimed bait.

| cause | most seats under full | honest seats under half | attackers blocked % | liars' weight | caught liar after 2 s | most gap | seconds over 1 point |
|---|---|---|---|---|---|---|---|
| none | 1 | 0 | 99.47 | 1.0 | 0.004 | 0.0 | 0.0 |
| echo | 1 | 0 | 99.33 | 1.0 | 0.004 | 0.0 | 0.0 |
| bad rule | 19 | 2 | 99.46 | 1.0 | 0.004 | 1.62 | 1.0 |
| spoofing | 19 | 0 | 99.33 | 1.0 | 0.004 | 12.84 | 4.0 |
| thin spoofing | 19 | 0 | 99.26 | 1.0 | 0.027 | 4.94 | 2.5 |
| smears helped | 19 | 0 | 99.33 | 0.002 | 0.001 | 18.97 | 0.5 |
| aimed | 19 | 0 | 91.24 | 1.0 | 0.109 | 18.98 | 1.0 |
| in turns | 19 | 0 | 99.01 | 1.0 | 0.212 | 18.98 | 3.0 |
| aimed and joined | 19 | 0 | 99.33 | 1.0 | 0.004 | 3.15 | 1.0 |

### Honest sensors

    ./repmesh arena --nodes 3000 --study errors --seeds 1

| outcomes confirmed by | false positives % | mean | least |
|---|---|---|---|
| 30% of seats | 1.0 | 1.0 | 1.0 |
| 30% of seats | 3.0 | 1.0 | 1.0 |
| 30% of seats | 6.0 | 0.999 | 0.82 |
| 30% of seats | 10.0 | 0.984 | 0.69 |
| 30% of seats | 20.0 | 0.982 | 0.629 |
| one node | 1.0 | 1.0 | 1.0 |
| one node | 3.0 | 1.0 | 1.0 |
| one node | 6.0 | 1.0 | 1.0 |
| one node | 10.0 | 1.0 | 1.0 |
| one node | 20.0 | 1.0 | 1.0 |

    ./repmesh arena --nodes 3000 --study recovery

| confirmed errors | confirmed rights a minute | minutes to 0.95 |
|---|---|---|
| 20 | 64 | 4.0 |
| 20 | 16 | 14.0 |
| 20 | 0 | 313.0 |
| 100 | 64 | 23.0 |
| 100 | 16 | 79.0 |
| 100 | 0 | 730.0 |

Each bout below is played with and without the liars' false confirmations, and every honest seat is
compared with itself.

    ./repmesh arena --nodes 3000 --study lever --seeds 1

| outcomes confirmed by | liars | most moved | mean credibility |
|---|---|---|---|
| 30% of seats | 300 | 0.0 | 1.0 |
| 30% of seats | 599 | 0.0 | 1.0 |
| one node | 300 | 0.0 | 1.0 |
| one node | 599 | 0.0 | 1.0 |
| one node, errors only | 300 | 0.0 | 1.0 |
| one node, errors only | 599 | 0.0 | 1.0 |
| the same, 3 times the traffic | 300 | 0.0 | 1.0 |
| the same, 3 times the traffic | 599 | 0.0 | 1.0 |

This slander moves nobody, at 100 seats either. It is aimed at attackers that many accused, and so is held against no seat.
Slander of prefixes that few accused can still use up the trimming, so that a seat's real mistakes count. That matters if honest
nodes confirm only mistakes. Before shared mistakes were excused, it moved a seat by up to 0.18, and by 0.55 at 100 seats.

### How fast liars fall

    ./repmesh arena --nodes 3000 --study caught --seeds 1

40% of the seats confirm 100 outcomes against the liars. Their pages take up to 0.8 s. Each figure is
from the worst seed.

| case | seconds to lose 90% | weight after 2 s |
|---|---|---|
| one liar | 0.65 | 0.004 |
| 10%, who confirm their own lies | 0.65 | 0.004 |
| under 20%, likewise, after a good record | 0.65 | 0.004 |
| one liar; each confirmer sees 3 outcomes in 5 | 1.15 | 0.004 |
| one liar; each confirmer sees 1 outcome in 5 | 2.15 | 0.12 |
| one liar; each confirmer sees 1 outcome in 100 | never | 0.14 |

The last two rows, in which no outcome has a quorum, **miss** the aim of losing 90% in 2 s. The first
of them took 1.75 s until opinions were made to wait for the order of their stamps, which keeps nodes
closer together. In the last, each of the 1,200 confirmers has seen a single error.

    ./repmesh arena --nodes 3000 --study sparse --seeds 5 --plots docs/plots

Seconds to halve a liar's weight. "Never" means not within 20 minutes, in some seed.

| lies a second | one confirmed in | by nodes | seconds |
|---|---|---|---|
| 150 | 1 | 1 | 7.0 |
| 150 | 1 | 30 | 1.0 |
| 150 | 1 | 300 | 2.0 |
| 150 | 1 | 750 | 1.0 |
| 150 | 10 | 1 | 61.6 |
| 150 | 10 | 30 | 5.0 |
| 150 | 10 | 300 | 5.0 |
| 150 | 10 | 750 | 2.0 |
| 150 | 100 | 1 | 614.0 |
| 150 | 100 | 30 | 47.6 |
| 150 | 100 | 300 | 49.6 |
| 150 | 100 | 750 | 12.2 |
| 10 | 1 | 1 | 92.0 |
| 10 | 1 | 30 | 8.0 |
| 10 | 1 | 300 | 8.0 |
| 10 | 1 | 750 | 2.0 |
| 10 | 10 | 1 | never |
| 10 | 10 | 30 | 72.0 |
| 10 | 10 | 300 | 72.0 |
| 10 | 10 | 750 | 17.0 |
| 10 | 100 | 1 | never |
| 10 | 100 | 30 | 789.6 |
| 10 | 100 | 300 | 691.8 |
| 10 | 100 | 750 | 156.8 |

![Time to halve a liar](plots/arena-sparse.png)

It takes about 790 different confirmers within 11 minutes. Fewer than 600 can never do it, since they
look exactly like a ring of slanderers.

### How far nodes differ

    ./repmesh arena --nodes 3000 --study divergence --seeds 1

One node hears everything at once. Another hears each log up to 0.8 s late. It may also be cut off,
restarted from an old checkpoint, or wiped, for two minutes, and then gets whole logs one after
another. Meanwhile 10% of the seats lose their weight. The figures are the most by which any tally
could differ, in points of support.

| outcomes confirmed by | trouble | most | seconds over 1 point | on return | at the end |
|---|---|---|---|---|---|
| 30% of seats | delays | 0.977 | 0.0 | 0.0 | 0.0 |
| 30% of seats | cut | 0.977 | 0.0 | 0.0 | 0.0 |
| 30% of seats | restart | 0.977 | 0.0 | 0.0 | 0.0 |
| 30% of seats | wipe | 0.977 | 0.0 | 0.0 | 0.0 |
| one node | delays | 1.47 | 2.5 | 0.0 | 0.0 |
| one node | cut | 1.47 | 2.5 | 0.0 | 0.0 |
| one node | restart | 1.69 | 3.0 | 0.0 | 0.0 |
| one node | wipe | 1.69 | 3.0 | 0.0 | 0.0 |

Nodes score a few claims differently, and the differences would add up. So a fresh node takes the median
of its sample for all but the last 11 minutes: every 4 s up to 32 seats, every minute or so at 100, and
every 20 to 30 minutes at 3,000 ([measured](../edge-of-the-threshold.md#weights-that-drift)).
Up to 32 seats it also takes the median for those 11 minutes, except the one under way, wherever the same
difference shows twice running. Likewise it discounts its own opinions by as much as they stay harsher than that median.
After a restart of most nodes it [charges what it replays](../bugs/n3-a-fall-lost-in-a-crash.md), since its peers may not have saved that either.
Up to 300 seats, it first scores up to two hours of older confirmations from their pages, if too few peers can speak for them, or if a few show a fall that the others do not. That brings back [charges, but no debts](../bugs/da2-a-rescoring-takes-no-debts.md).

A node that comes back agrees at once. The gaps that are left come from the 0.8 s: 300 seats fall
together, and one node publishes a table before the other. They exceed the one point
that agreement on blocks assumes, for up to about 3 s in all. Any rule that must act within 2 s has such
moments, and a ring caught on 100 outcomes at once makes a larger one. For them a node judges notices
by each seat's highest recent weight ([more](decisions.md#the-edge-of-the-threshold)).

### Cost

    ./repmesh arena --nodes 3000 --study cost

A microbenchmark of the real trust on real evidence, at 1,000 confirmations a second: three minutes
after twelve of warming up. The aim is 0.05 core, 64 MiB and weights at most 2 s old.

| prefixes a second | accusers of each | confirmers of each | cores | MiB | call p99.9 ms | longest call ms | oldest weights s | checkpoint KiB | adopt ms |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 2700 | 1000 | 0.016 | 37.2 | 5.11 | 17.66 | 1.5 | 155 | 241.37 |
| 20 | 1050 | 50 | 0.012 | 26.45 | 4.33 | 13.69 | 1.5 | 155 | 74.57 |
| 1000 | 30 | 1 | 0.017 | 52.78 | 5.79 | 15.99 | 1.0 | 155 | 66.34 |

Processor time is the thread's own, on a busy AMD EPYC VM. The age of the weights is the time from single confirmations to a
table that shows them, and includes a second of waiting to hear them in the order of their stamps. Adopting 100 peers'
credibility, which a node does once when it catches up, holds its thread for up to a quarter of a second.

## Limits

- **Aimed bait works.** Traffic that fools at most *f* honest sensors sinks them, since they look exactly like
  liars. That makes blocks harder until they have [recovered](#honest-sensors).
- **Liars can hide in a shared mistake.** It excuses their errors of the same minute too. Their old ones are repaid by as much as the fooled seats differ among themselves. If
  *f* seats are sunk, one more is enough to make it shared. At full weight they still cannot block or lift.
  Where no quorum confirms, a lie is free if more than *f* seats join in it, honest ones included.
- **Liars can raise weights for a moment at one node,** by showing it their errors and their right verdicts apart.
  With their own weights that comes to about 4 points. If *f* other seats are sunk, one liar's errors excuse them,
  which came to 18. So a tally uses a higher weight only once it has lasted 7 s, and peers attest it.
- **A ceiling is as old as the last comparison:** 4 s up to 32 seats, and up to 30 minutes at 3,000. A node
  that has missed a fall since then is too high, and can [block alone](decisions.md#limits), though only with honest votes. One that has not
  seen a rise attested is too low, and follows the first node that has. Meanwhile its tallies can have more than *f* seats under full
  weight: those that it has sunk, and those that its peers had.
- **Each seat's ceiling is a median of its own.** Where peers differ on several accusers of one prefix, no one peer need reach their sum.
- **Confirm attacks as well as mistakes.** If only mistakes are ever confirmed, every sensor's record
  is all errors.
- A liar whose lies are under 6% of its confirmed verdicts in the same minute keeps its weight.
- A wrong verdict costs the same whatever its confidence.
- A confirmation judges only verdicts of the last 10 minutes.
- A node holds 1,024 confirmations per seat from the last 11 minutes, or more in a mesh under 512
  seats. A seat's excess is logged, but teaches nothing.
