# Review of the fixes that the second reviews led to

*Status: deleted design. Subject: testing.*

By someone who wrote none of them. All runs are simulated, or tests of one class. The fixes that came of it have had no review of their own.

## What broke

| fix | attack | state |
|---|---|---|
| P5, P4 | A branch that is shorter than the true one, or all new. After a growth it was read everywhere, and replaced true pages | [G1](bugs/g1-a-shorter-branch.md), fixed |
| E8 | A start with a clock that is ahead | [G2](bugs/g2-a-clock-ahead-at-a-start.md), fixed |
| R5 | Nodes that return once the time that was ahead has come | [G3](bugs/g3-a-lift-from-a-time-that-has-come.md), partly open |
| C1-moment | A set-back over the thief's page | [G4](bugs/g4-a-set-back-settled-a-forgery.md), fixed |
| F5 | A late line in a small rotated file | [G5](bugs/g5-a-late-line-in-a-rotated-file.md), fixed |

## What held in a run

- W6: the roster published 300, 570, 600, 625 and 640 s late; three new seats; a new seat that restarts or is wiped as it catches up. No founder withdrew the block.
- E8: a start with a clock that is an hour behind.
- R5: nodes that return after 15 minutes, when the pages that are passed over have expired. They took the later block.

## What held by reading only

| fix | looked for |
|---|---|
| C3-silenced | A fork that is proved in the middle of a poll; a guest's log; holders that are silent for lack of ration |
| V12, H8, H9 | A reading that never ends; a direct answer for all logs, or for logs that its sender does not witness; memory without bound |
| V13 | Liars who make a node ask for assurance again and again |
| V14 | A short read of the node's own log, with an old disk or a recovered draft |
| Y6 | Heads with huge numbers, or of unknown logs; a member that answers but hands out nothing |
| E9 | A liar who keeps the list changing, or fills the queue of receipts |
| H11 | A caller that keeps the shortened wait as a deadline |
| R1, R2 | Liars who make a recount give up on an honest log; garbled pages; a patience that overflows |
| R3 | Liars who make an old mesh look new |
| W7, W8 | A liar's vote that is forgotten unscored; a date that liars alone can choose |
| E10, F3, F4 | Names that sort otherwise; an addition and a removal in either order on a hung disk; a volume that is gone |

## Suspicions

- R3 has G3's shape: a count from a time that was ahead is believed once that time has come.
- After a growth, `LogWitnesses` reckons a page's honest holders by the new roster, though the page was acknowledged by a majority of the old one.

## A second review: the lifts, the recount and the tally

By another who wrote none of them. The fixes of J1 and J2 have had no review of their own.

| fix | attack | state |
|---|---|---|
| R4 | Liars hide pages of their own from a recount, with every seat back | [J1](bugs/j1-hidden-pages-held-up-a-recount.md), new with the fix, fixed |
| D3 | Slanderers are among the first to answer | [J2](bugs/j2-slanderers-who-answer-first.md), new with the fix, fixed |
| R4 | Above 32 seats, liars stay away from a recount | [J3](bugs/j3-absent-liars-hold-up-a-recount.md), new with the fix, open |
| R4 | A cut of 5 or 20 s in place of an outage | [J4](bugs/j4-a-top-up-after-a-short-cut.md), older, fixed |
| T1 | All honest nodes in reach restart before the top-up | [J5](bugs/j5-a-header-that-all-forgot.md), older, partly open |

**Held in a run.** R4: the one holder that returns dies again after 0.3 to 4 s, or the links are up to 550 ms slower.
T1: three nodes restart, are wiped, or are cut off for 35 s before the top-up.

**Held by reading only.**

| fix | looked for |
|---|---|
| H10 | A quorum of 21% that the logs in doubt and the forkers could make, though the sum says none |
| R6 | A verdict that the evidence drops between two others; a first stretch that takes too long |
| W6 | A false block that sunk liars give a recount. They can make the time of an inherited one later, at that node |
| D6 | A repeat that matters after a rise of weights, a verdict that is too old to be added, or a guest's |
| D10 | A `take` that never ends; a notice that is said twice in a page, or under other seats |
| V2, T5 | A node that says `fresh` though its wait is dated back; a witness's age that runs past what it has read |

### The tests that these fixes changed

- `DecisionEngineTest.aLiftWaitsForTheWitnesses*` has 74 accusers for 70. It no longer demands a wait between 20% and 21%, so it is weaker there. No promise needs that wait, and H10's tests demand the opposite.
  It sits exactly on the new bar, so a bar that is one seat too high fails it.
- `ContestsTest`: the two set-ups now differ in whether the pages can be had, which they had to. The second no longer demands a lift without them: that is H10's open case. The reader is a stub there, and `LyingWitnessesTest` has the real one.
- `SteeredRecountTest` asks for `keepsUp()` in a set-up that asked for `fresh`. That still shows that the recount is over, and `liarsLiftNothingWhile*` still fails without R4's fix, at its own assertion.
- `ManyAgreementsTest.aSeatBacks2500*` is unchanged, but passes by a larger constant alone, as [its page](bugs/d10-many-agreements.md) says.
- The other changes move code, or add cases.
