# Review of the fixes that the second reviews led to

By someone who wrote none of them. All runs are simulated, or tests of one class. The fixes that came of it have had no review of their own.

## What broke

| fix | attack | state |
|---|---|---|
| P5, P4 | A branch that is shorter than the true one, or all new. After a growth it was read everywhere, and replaced true pages | [G1](bug-g1-a-shorter-branch.md), fixed |
| E8 | A start with a clock that is ahead | [G2](bug-g2-a-clock-ahead-at-a-start.md), fixed |
| R5 | Nodes that return once the time that was ahead has come | [G3](bug-g3-a-lift-from-a-time-that-has-come.md), partly open |
| C1-moment | A set-back over the thief's page | [G4](bug-g4-a-set-back-settled-a-forgery.md), fixed |
| F5 | A late line in a small rotated file | [G5](bug-g5-a-late-line-in-a-rotated-file.md), fixed |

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
