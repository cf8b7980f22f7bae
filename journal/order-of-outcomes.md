# An honest seat's weight must not hang on the order of its outcomes

*Status: partly replaced by [opinions-from-the-set](opinions-from-the-set.md). Subject: credibility.*

## The problem

[On real nodes](fleet-as-a-user.md) a seat with 1,000 right verdicts and 30 wrong ones fell to 0.24 if the mistakes were confirmed 12 minutes late (late-errors-alone), and to 0.56 if they were only confirmed last (mistakes-last).
Reading the code showed four more of the kind:

| order or timing | why it cost weight |
|---|---|
| Mistakes first, attacks two minutes later | A debt from opinions falls by only an error a minute |
| A few mistakes last, after a long good run | A confirmer's old finds stay while it hears news, so a new error counted once for each confirmer |
| Attacks confirmed today, mistakes tomorrow, each "until now" | A verdict belonged to the day on which its outcome's time ended |
| Attacks confirmed weeks before the mistakes | Each faded from its own outcome, so 3% of errors became 24% after three weeks |

## Options

Only the chosen ones were built. The others were rejected by argument.

| for | option | against |
|---|---|---|
| opinions | Leave out what a quorum has judged | The first confirmers are heard before there is one, and mistakes with no quorum still cost |
| | More goodwill for each confirmer | Sleepers save it up |
| | Take the quorum's errors off the opinions | A padder's free 6% would shield as many more |
| | **Cap them at what the seat would owe if each confirmer that blamed it were a quorum** | Slander can lift the cap, which gives the old rule back and nothing worse |
| late errors | Search the logs for every promptly confirmed attack | A page for each accuser of each attack, at every node |
| | Let only signed outcomes look back | A desk's outcomes have the same fault |
| | Judge errors against the length of the log | Junk is free |
| | Each node saves its own count of prompt right verdicts | Wiped nodes and liars then certify the debt |
| | A certified count for each day | At the arena's 6,000 right verdicts a day, 375 lies in a minute would be free |
| | For each hour or minute alone | With 10 verdicts an hour, no hour makes good an error |
| | **For each day, but for no hour that would have cost weight by itself** | Each error needs its hour |

A sensor repeats a mistake until it is put right, so the last pages of all its mistakes are in one hour. A find therefore names its hour, and the earliest stands, whoever answers first.

A count rises by a finding for one seat. In a list for all seats, one liar whose count differs among nodes would hold up all. Hours are kept for a week and days for two months.
By arithmetic, at 3,000 seats that is at most 33 kB of findings a minute, and 1.4 MB that is stated again every 35 minutes. **Neither that nor the CPU was measured at that size.**

## Measured

Five real nodes, one run: a seat had 1,000 attacks confirmed by quorums, then 15 mistakes, and then 30 more by a signed outcome. It kept 1.00, and a liar with 60 fell to 0.04.

`repmesh arena --nodes 100 --seeds 2 --study complaints`: quorums confirm every attack at once, and a desk finds every mistake five hours later. Only the use of the prompt counts differs.

| | without | with |
|---|---|---|
| Least credibility of an honest seat with 3% errors, on days 1, 3 and 7 | 0.60 | 1.0 |
| Percent of all weight that 10% liars hold on day 7: sleepers | 0.016 | 0.014 |
| half true | 0.016 | 0.014 |
| 90% true | 0.23 | **0.71** |

So a padder gains what a seat with its rate of errors must gain, since both write the same log.

At 500 seats and 2 seeds, the studies attacks, promise, errors and caught gave the same tables before and after. In desk, the shares moved by up to 0.03 points, but for liars that are 90% true: from 9.33 to 9.15 on day 3, and from 6.03 to 6.39 on day 7.

The rest were run beside `33831a28`, at 500 seats and seed 1, and fooled at 100 seats and 2 seeds:

| study | second core | now |
|---|---|---|
| lever, bait, camouflage, search | | the same, or up to 0.02 points better |
| recovery, minutes | 4, 14, 313, 23, 79, 730 | 4, 14, 309, 23, 79, 726 |
| caught, seconds to lose 90% | 0.65 to 1.15 | **1.4 to 2.15** |
| sparse, seconds to halve a liar | 1 to 886 | **each 1 more** |
| fooled: attackers blocked after aimed bait, and bait in turns | 91.24%, 98.97% | 92.75%, **98.82%** |
| a caught liar's weight after 2 s in those two | 0.11, 0.21 | **0.97, 1.0** |
| seconds for which two viewers are a point apart there | 1, 3 | **2, 61** |

The second that a fall takes is its certificate's, and only a weight that moves without one would save it. [Before the cap](certified-debts.md#closing-the-gap), bait in turns left 98.47%, and the viewers were apart for 420 and 480 s.

## Left

- [rights-late](bugs/rights-late.md) has since been fixed.
- Right verdicts that no quorum or outcome confirms make good no error that one finds. That is [a limit](../docs/limits.md#of-pooling). Among opinions alone, the order still matters.
- A liar gets a burst of late lies free if it has 16 times as many prompt right verdicts in that hour. Those of that day suffice after a week.
