# Credibility without private state

*Status: stands. Subject: credibility.*

## The problem

The second core saved credibility, adopted it from peers, attested it and rescored it. That still lost falls after an outage of all (N1-old, N3-large, DA2).
In the third, a node only estimates levels, and the mesh certifies them. The rule for debts is the same. What had to be designed is how an estimate starts again.

## Starting from the certified debts

A refill has the verdicts since the horizon, 11 minutes behind the mesh's progress. A certified level is the highest of its minute, in whole errors.

| start | what happens |
|---|---|
| The newest level, plus the refill | Counts 11 minutes twice. By argument |
| Score each claim in the minute in which it is judged | An exact seam, but another rule: a desk that confirms errors in one minute and attacks in the next would sink honest seats. By argument |
| The level at the horizon, plus the refill | Loses verdicts from before the horizon that were judged after it, and counts their repeats again. By argument |
| The same, then held between the newest level less new repayments and that level plus new errors | Built. With a restart of all each minute, a debt of 60 that a steady mesh had repaid stood at 20 when confirmations lagged 5 minutes, and at 39 when they lagged 9 |
| Held instead to the last settled minute's level, plus what the claims since then change (`Reconciliation`) | 6 and 7: rounding undid the fading |
| And rounded down while it is being repaid. **Chosen** | 0 and 0 |

A restart moves a debt of 40 by under 1.2 errors (`RestartTest`). A node states nothing while it replays, since restating the certified levels would let restarts keep them up.
Debts, charges and opinions age only over minutes in which the node was whole, or that have a certificate.

## Relief

Levels merge by maximum and fade by 5 a minute. But a debt can fall by 100 in a second: three seats' errors are confirmed, and then those of the rest of the fleet.
That peak would have cost honest seats their weight for 20 minutes. So a node whose estimate is under what earlier minutes certified finds a *relief*, which caps those minutes.
Within its own minute the peak stood, [until slots](#closing-the-gap): a debt can be stated only once at each level in a minute, so a relief that won there could not be answered.

A wrong guess: one relief for both outcomes and opinions. The cap, at the larger of the two, turned 15 errors of opinions into a debt from outcomes at the next restart. Opinions never fall by more than 1 a minute, so they need none.

## Other choices

- A say follows from the certified levels, so a replay weighs confirmations alike at every node.
- A guest's record is not certified, as it weighs nothing. It starts again whenever the node has not been whole.
- Old verdicts that tipped a prefix are kept only in memory. A restart of most nodes in those five minutes lets them go unscored.
- [Late outcomes](late-outcomes.md) are one more `Account`, with their own fading. Nodes ignore kinds that they do not know.

## The arena

`REPMESH_CORE=3 ./repmesh arena`. Both cores were run at 500 seats on the same seeds, with estimates taking effect 5 s later.

| study | figure | second | third |
|---|---|---|---|
| promise, 2 seeds | forged or lifted, in 17 attacks; attackers blocked | 0; 100% | 0; 100% |
| | peak share under bait, echo, faulty rule | 20.15, 19.97, 20.91 | 20.22, 20.0, 20.91 |
| | under spies, slander | 19.53, 19.25 | 19.36, 18.9 |
| | honest credibility under bait, echo | 0.983, 0.991 | 0.978, 0.990 |
| | mistaken blocks under bait | 159 | 160 |
| errors | mean at 1, 3, 6, 10, 20% | 1, 1, 0.999, 0.986, 0.995 | 1, 1, 0.999, 0.983, 0.993 |
| | least at 6, 10, 20% | 0.872, 0.72, 0.794 | 0.841, 0.707, 0.749 |
| recovery | minutes | 4, 14, 313, 23, 79, 730 | 5, 15, 332, 24, 80, 748 |
| bait | blocks; honest credibility | | the same; within 0.004 |
| lever | | | the same |
| caught | seconds to lose 90% | 0.65 to 1.15 | 5.4 to 6.15, of which 5 are the delay |
| fooled, 100 seats, 2 seeds; the second's from docs/credibility.md | attackers blocked: aimed, in turns | 91.24, 99.01 | 92.49, 98.29; the other seven the same |

**So it is a little worse for honest seats that err by 6% or are baited.** By argument, a minute's peak is what counts, a repayment shows a minute later, and 5.5 errors round to 6.
In "fooled" two viewers were over a point apart for 529 s under thin spoofing (2.5 before). Each takes its own estimates as certified, so in a mesh that is a gap between estimates and not weights. It was not traced.

The protocol then dropped its notice of new weights, so the arena now waits 1 s, a certificate's time. On 11 whole nodes in memory a caught liar is under 0.1 everywhere within 2 s (`FallsTest`).
With that delay, "caught" at 3,000 seats takes 1.65, 1.65, 1.65, 2.15 and 2.65 s, against 0.65, 0.65, 0.65, 1.15 and 2.15 in docs/credibility.md. So the fourth case now misses 2 s.

Not run: attacks, camouflage, search and sparse, or any other study at 3,000 seats. The studies divergence and cost are not ported, so **the cost of credibility is not measured.**

### Closing the gap

There were two causes. Each option was run at 500 seats with 2 seeds.

| levels, and what a relief caps | honest under bait | least honest at 6, 10, 20% errors | peak share under slander | minutes to recover |
|---|---|---|---|---|
| *The second core* | 0.983 | 0.872, 0.719, 0.794 | 19.25 | 4, 14, 313, 23, 79, 730 |
| Whole errors, rounded; earlier minutes | 0.978 | 0.841, 0.707, 0.749 | 18.9 | as above |
| Rounded down | 0.986 | 0.891, 0.707, 0.794 | 19.8 | 5, 15, 309, 24, 80, 726 |
| Sixteenths | 0.984 | 0.859, 0.705, 0.763 | 19.23 | 5, 15, 312, 24, 80, 729 |
| **Eighths; earlier 10 s slots** | 0.983 | 0.872, 0.717, 0.794 | 19.23 | 4, 14, 309, 23, 79, 726 |

Rounding down only moved the error to the liars' side. A relief without slots was rejected by argument: liars and a fifth of the seats on each side could flip a weight in every turn.
In three bouts the weights changed 34, 18 and 36 times with whole errors, and 40, 28 and 38 times with eighths, with slots or without.

With slots, a node that restarted every minute at first repaid 8.5 errors a minute and not 4, since `Reconciliation` relies on a minute's level being its peak. It now asks for that.

The studies attacks, bait and lever now match the second core's to 0.02 points of share. These are still worse:

| | second | third | why |
|---|---|---|---|
| Seconds for a caught liar to lose 90% | 0.75 to 1.25 | 1.5 to 2.25 | the certificate |
| Its weight after 2 s, when f honest seats are sunk already | 0.11, 0.21 | 0.97, 1.0 | their write-off waits for the next slot |
| Attackers blocked after bait in turns | 98.97% | 98.47% | not traced. After aimed bait it is 91.24% and 92.51% |
| Seconds for which two viewers are a point apart there | 1, 3 | 420, 480 | their estimates of opinions differ, by 7 errors in one trace. In a mesh both would hold the same certificates |

## Old bugs

| bug | test |
|---|---|
| N3, N3-large, DA2 | `FallsTest.aFallThatNobodyHadCertifiedSurvivesALongOutageOfAll`; `RestartTest.aFallThatNobodyHadScoredSurvivesAnOutageOfAll`, at 400 seats too |
| DA2's failed fix | `RestartTest.aDebtThatWasWrittenOffStaysSo` |
| N1 (charges that faded in an outage), N1-old | `FallsTest.aFallWhoseEvidenceHasExpiredSurvivesADayWithoutPower`; `RestartTest.soDoesOneThatNoQuorumConfirmed`, `aFallOfHoursAgoIsNotForgivenByAnOutageOrACut` |
| N1-wiped, D3 | No node has credibility of its own to lose, or to take from a peer |
| L17, the part that was fixed | `UnpaidLiesTest` |
