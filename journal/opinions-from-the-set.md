# Opinions follow from the set, and no table forgets a lie

*Status: stands. Subject: credibility.*

## The order

An opinion was a running count for each pair of seats, and only [its cap](opinions-stay.md) followed from the set of confirmations. So two nodes could hold different debts for good.

Now a prefix keeps its claims and confirmers, and a seat's debt is worked out anew from those: each claim is shared among its confirmers, the f largest sums are left out, and the worst 11 minutes stand. The matrix, its queue, the cap's ledger and the passes over the table are gone. `OrderOfOpinionsTest.debtsDoNotDependOnTheOrderOfHearing` demands equal estimates, to the eighth of an error, over 38 minutes.

| option | against |
|---|---|
| The cap's ledger alone, which adds up closed minutes | Unsound, by reasoning. Liars use the same 19 honest complaints to get past the trim in each of 11 minutes. `slanderOfManyMinutesDoesNotAddUp` guards against it |
| The highest debt so far, less an error a minute | A peak depends on the order |
| Trim each minute by itself | Among 3,000, under 600 confirmers a minute would never catch anyone |
| **The worst window, from claims that are kept until it has closed** | Claims stay for 25 minutes, and not 11 |

`./repmesh arena --nodes 100 --seeds 2`:

| | before | whole errors | **at most √(6/f) of one for each confirmer** |
|---|--:|--:|--:|
| Seconds to lose 90%, if each confirmer sees 1 lie in 5 | never | 1.75 | 1.75 |
| Seconds to halve at 150 lies a second, 1 in 100 confirmed by one node; by ten | 48; 43 | 29.5; 16.5 | 45; 16.5 |
| At 10 lies a second | never; 658 | 541; 212 | never; 212 |
| Honest seats' mean credibility if only errors are confirmed, with 10 and 19 slanderers | 1; 1 | **0.989; 0.995** | 1; 1 |
| At three times the traffic | 0.975; 0.968 | **0.967; 0.963** | 0.975; 0.980 |

Whole errors are simpler and catch more, but honest seats pay. The limit is close to what the old pieces gave, and its 6 was picked by this table and the tests: 5 left one test's debt at 57 where it asks for 60. Applied before the right verdicts were netted, it let 12% errors go free among 500 seats.

Among 500 seats that limit let a lone confirmer halve a liar in 138 s, where the old code took 103. It is now the fourth root of 2/f, which is the same among 100. That gives 116 s, so **lone confirmers among 500 are still 9% to 20% slower than before.** Every other row there is as good or better. With that and [the later work on the cost](cost-of-credibility.md), the first row above is 2.0, and the last 0.979 and 0.970.
Of the other studies only one row moved: aimed bait leaves 83.7% of the attackers blocked, for 82.5%, and two viewers differ for 4 s, for 63.

A confirmer with under a sixteenth of a say is passed over.

Right verdicts that quorums found make good single seats' errors too, as far as the quorums' own errors of that slot leave them over. The two kinds of error no longer add up: the larger debt stands.

## Lies that went unscored

| cause | now |
|---|---|
| Old votes that tipped a prefix were saved with the data | They lie beside the key, as the certified history does |
| Only the newest 524,288 were kept, and 131,072 saved | All are, one for each seat and side, in batches. A save writes only a batch that has changed |
| Tips could wait to be read until their votes had expired | The progress waits for them |
| 4,096 late quorums were kept, and 4,096 that all debtors shared | Every quorum that a debt rests on is kept: a seat's errors up to twice the most that it can owe, and the right verdicts that count against those |

Keeping all evidence for 5 minutes more would need no table, but 45% more memory. Certified sums for each seat and day would need no old quorums, but a signed outcome could no longer correct one.

## Left

- If over 40% of the seats lose the folder of their key too, within those five minutes, the old votes are only in the logs. A signed outcome scores them.
- With over 8,192 quorums a day, a new one looks back less far. Its stretch says so.
- A node that starts takes a certified debt that its refill cannot explain as it stands, so right verdicts that come later only repay it.
