# Disputed outages

*Status: stands. Subject: time.*

## The problem

After an outage of all, only the clocks say how long it was. Each rule for choosing among them met a twin that gets the same messages and needs the other answer:

| the nodes see | one world | the other |
|---|---|---|
| 4 of 7 clocks, 10 minutes beyond the disks | a short outage, so they must write | [fast clocks](bugs/clocks-minutes-ahead.md), so blocks must stay |
| f + 1 clocks 2 hours beyond, the rest reset | a long outage, so blocks have ended | [fast clocks](bugs/one-fast-clock-among-reset.md), so blocks must stay |

## Options

None but the last was built.

| option | why, or why not |
|---|---|
| Always wait for W clocks | The simplest rule. But no bare majority would write, or make a block, after any restart of all |
| Let the time stand still once it is refuted | Nothing is signed for as long as the error |
| Doubt every outage until W clocks agree | With right clocks, each slow start would bring ended blocks back for a while |
| End the blocks, and mark their answers | A list cannot mark a row that it lacks |
| **Take the time, and doubt what the clocks deny** | Blocks get the length that they would have had if all had started together |

So the choice of a time no longer has to be right. The wait after 20 minutes stays all the same: a time that is a year ahead would stay in every answer for good, have on-call allows forgotten, and bring every scheduled seat in.

## What it took besides

- Uncertified quorums had ignored doubts, and certified ones were forgotten as the progress passed their end. Both now last.
- The outage is saved and spreads, or a second restart would have settled it in favour of the fast clocks.
- `WrongClocksTest.norDoMostClocksIfTheirOwnDisksRefuteThem` demanded `none` in the second row's first world. It now demands the right time, no unmarked block, and `none` within 2 s of W right clocks.
