# What credibility costs

*Status: stands. Subject: credibility.*

Among 3,000 seats, credibility and late outcomes took 165 mcore and allocated 64 MB/s. The aim was 40.

## How it was measured

A driver plays the rig's confirmed stories into the real `Credibility` for 14 simulated minutes, clears the caches between steps, and reads the thread's CPU. It has no late outcomes, and none of the verdicts that nobody confirms. For the old code it gives 134 to 202 mcore and 58 MB/s, which is near the rig's profile. The machine was busy, each row ran once, and the same code differs by about 15%.

| 3,000 seats | mcore in minutes 3 and 4 | in 11 and 12 | MB/s |
|---|--:|--:|--:|
| an opinion for each pair of seats | 134 | 202 | 60 |
| [opinions from the set](opinions-from-the-set.md), as first written | 474 | **over 1,000** | 120 |
| a seat lists its claims; a prefix waits while confirmations come; counts by slot; totals once a second | 42 | 53 | 10 |
| netting passes over the right claims once | 26 | 34 | 10 |
| settled prefixes are not judged again | 34 | 44 | 10 |

| 100 seats | mcore in minutes 11 and 12 |
|---|--:|
| an opinion for each pair | 16.4 |
| before the last row above, with the attempt below | 12.9 |
| settled prefixes are not judged again | 7.1 |

The last change gains nothing among 3,000, where the reviews use up their budget either way.

In the rig at 3,000, on four shared cores and before that change, the flight recorder gave 42 to 60 mcore in the first six minutes and 65 and 75 in the next two, with 11 to 20 MB/s. That includes the late outcomes, weights and lists of seats. The rig later fell 22 s behind, so the run says nothing about minute 12.

Late outcomes took 27 mcore of an earlier run in `LateScores.lacks`: a reader looked up all the finds that it wanted at every answer. It now looks up each a few times, and no longer shows in the profile.

## What went wrong

- **The first version was landed on its tests and the arena alone.** Each opinion searched all its prefixes at every change, and the budget counted an eighth of that. It showed only after five minutes at 3,000 seats.
- Handing a prefix to the opinions only when its quorum left a verdict over gained nothing that could be measured. It was dropped.
- Reviewing each prefix once a minute took 100 seats to 8 mcore, but a late page then waited that long. `WeightRuleTest` refused it.

## Left

- **Where no quorums form it is dearer than before:** with about 5 confirmers for each outcome among 3,000, 104 mcore against 71. The 300 liars' opinions are worked out again and again, and a new debtor waits up to 8 s for its turn. Seats at the most debt could wait longer.
- All of it but the filing runs on the core's thread. A total takes up to 40 ms among 3,000. One seat's opinion is one step, however many claims it has, and so is the search for the quorums that debts rest on.
- The rig's seats tell of no finds. Real ones would each list some 45,000 in 10 minutes, by arithmetic, and every node reads every list. Nearly all are verdicts that were scored promptly, and only tell whether a mistake was shared.
