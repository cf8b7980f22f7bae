# DA2: a rescoring brings back only a part of a fall (open)

Found by an independent tester of the decisions, on real processes. It is what the fix of [N3-long](n3-a-fall-lost-in-a-crash.md) leaves.

**How it showed.** Three of 11 seats, a bare quorum, confirmed 100 smears benign. All crashed at once, and stayed down for 15 minutes. The liar then weighed 0.75 to 0.79, not 0.006, and with two honest seats it blocked a prefix at every node.

**Cause.** A rescoring takes the charges that it finds, and not the debts from outcomes. Few confirmers make a small charge, and a charge fades by one error a minute, while a debt lasts for hours.
From reading: so most of any fall is lost after one or two hours, also in [N1-wiped](n1-expired-verdicts-gained-weight.md) and [D3-many](d3-heads-not-credibility.md).

**Tried.** Each seat's closed debt was raised to that of the second `Trust`, also after each comparison with peers. The larger stood, so nothing counted twice.
That sinks the liar, but it charges honest seats. The second `Trust` starts from a clean slate, so it does not write off a debt that was shared with one from before its time.
`RescoringTest.soDoesADebtThatWasWrittenOff` failed: after an outage of 40 s, with no liar, a seat fell from 1 to 0.55. The change was left out.

**Left to try.** Start the second `Trust` from the ledgers as they were at the last scored minute, and keep those on disk until the rescoring is over. That would not help a wiped node.

**Test.** `RescoringTest.aLiarThatABareQuorumCaughtIsSunk`, expected to fail.
