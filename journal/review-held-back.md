# A review of the fixes to held-back verdicts

*Status: deleted design. Subject: testing.*

By someone who wrote none of them. All was run in one engine or in the simulator, and nothing on real processes.

## Changed tests

| test | verdict |
|---|---|
| `DecisionEngineTest.aLiftWaitsForUnansweredSeatsOnlyIf...` | Right. The old one took a stamp for an answer, which is T1. Its cases are the same, and a new test has the stamps without the answers |
| `HeldBackPromisesTest.assertNoLift`, 20 s for 12 | Stricter |
| `frames.txt`, `PageTarget` | They only follow the format |
| `DecisionEngineTest.anAnswerHoldsForAWhile...` (new) | It demanded that an answer hold for 600 s at any phase, which is H1. It now demands 300 s, and an end by 660 s for 1,300 |

## Attacks

| attack | result |
|---|---|
| Accusers restart after they have answered | Broke: [H1](bugs/h1-forgotten-answers.md), fixed |
| Accusers miss a contest that holders answer | A gap, with no lift shown: [H2](bugs/h2-spoken-for-and-quiet.md), closed |
| One node hears the clears first, and liars send notices | Broke everywhere: [H3](bugs/h3-clears-heard-first.md), fixed but for that node |
| The bucket of a dead accuser's log is empty | Broke: [H4](bugs/h4-empty-bucket.md), fixed |
| Liars make contests with no honest clear | Broke: [H5](bugs/h5-forkers-counted-twice.md), fixed |
| Only a keeper holds the accusations, and is paused | Broke: the rest of [T1](bugs/t1-topped-up-clears.md), marked |
| A quorum dies untold in a slow mesh | Broke: [H6](bugs/h6-fresh-without-the-last-seconds.md), marked |
| T5's own case with 0.4 to 0.54 s more delay | Held: every node had the block in 10 s |
| A wiped node's first fresh answer | Held, unless it cannot fetch its log ([O2](bugs/o2-local-blocks-after-a-restart.md), marked) |
| T3 and O8 | Read only. Nothing found |

## By reading, with no test

- A holder's answer may reach a node before the excerpt that another holder carried. Only the 3 s cover that. A holder that has the whole newer quorum gives no answer, which narrows it.
- A lift that the sample attests skips the answers at a node that lacks its clears. That is sound while every honest lift has waited, which the rest of H3 breaks. It takes so many such nodes that they and the liars outnumber what a sample allows for.
- At 3,000 seats a holder must read the whole of each log that does not answer. Liars who fill theirs could add some seconds to the first lift that needs the holders.

## The second set of fixes

By someone who wrote none of them, again in one engine or in the simulator only.

| changed test | verdict |
|---|---|
| `frames.txt`, `PageTarget`, `ExcerptQueueTest`, `ContestsTest.witnessesThatLie...` | They only follow the format or an interface |
| `AnswersToClearsTest`, 200 s for 40 | As strict about the quota, which is its subject. It is looser about time, and rightly shows that answers which name 40 logs are that much slower |
| `aWaitForPausedAccusersMakesNoHealthyNodeStale`, marked | The mark is right, but hung on 0.1 s. [Traced](bugs/v2-healthy-nodes-turn-stale.md#what-is-left-open). It keeps its case, and has four slower ones |

| attack | result |
|---|---|
| Late answers, where the witnesses cannot write | A false lift: [H8](bugs/h8-answers-without-names.md), fixed |
| Most witnesses of a dead log lie | A false lift, as was known. [Since fixed](bugs/t1-topped-up-clears.md#witnesses-lied) |
| Liars alone show a witness their pages in turns | No lift: [H9](bugs/h9-a-witness-that-never-answers.md), fixed |
| Liars and one dead seat, or liars who witness a liar | No lift: [H10](bugs/h10-liars-hold-up-a-lift.md), marked |
| Clears that are first seen as a cut heals | Stale for 20 s: [H11](bugs/h11-a-wait-outlived-its-lag.md), fixed |
| Seats join as a lift waits | No lift until they write: [V12](bugs/v12-a-lift-as-seats-join.md), fixed. The black-box check found it |
| Lifts in a late mesh, and the backoff ([B1](bugs/b1-short-of-cpu.md)) | Read only. The lift rests on the seats' own pages, and the backoff changes no condition of a lift |
| H3, H6, T5, H7, L9, V3, Y5 | Read only. Nothing found but what their pages say |

By reading, with no test:

- A log of which no witness has answered at all counts as spoken for. Only the odds of a sample cover that.
- A node that has lifted does not answer again. If a liar's own answer ends, or the roster changes, just after most have lifted, a node that has yet to lift may wait for minutes. One try with a paused node did not show it.
