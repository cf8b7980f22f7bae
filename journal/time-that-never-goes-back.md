# A time that never goes back

*Status: stands. Subject: time.*

## The problem, and how we knew

The second core's time could step back. Logs then had to be set back, and clears from the time that was given up could lift later blocks ([G3](bugs/g3-a-lift-from-a-time-that-has-come.md), [LA3](bugs/la3-a-word-that-was-used-up.md)).

## The rules

| when | rule | why liars cannot move it |
|---|---|---|
| A node starts, and f + 1 seats keep one time | It takes that | One of them is honest |
| Most start together | Each proposes the time that W seats have reached, or else all but f of those who answer. It waits 10 s if the silent could overturn that | Most honest seats have reached what W have |
| Proposals differ | Each moves to the middle, without the f at either end | The result is within the honest range |
| f + 1 seats keep a later time | It goes forward | A reading counts at its earliest, so delay gains nothing |
| Most keep an earlier time for 6 s | Its time stands still until theirs has come, and it is stale | A majority has honest seats |
| The clock jumps ahead | It adds a reported suspension, or else is stale until most agree | |

The clocks slew it by a thousandth. The newest certified time is saved beside the key, to within 10 s, so data and clocks that are put back do not take the time with them.
An idle node probes up to 64 seats, each at most every 2 s, and about four a second in all. That sample can only bear out the node's own time: any other needs a count of all seats.

## What failed

**Keeping the first time at once.** With 5 slow clocks of 16, and 3 liars who name another time in each answer, the mesh was not ready after 20 s (simulated).
By our reading, liars had started a few nodes ahead of the rest, too few to draw them, and those stood still. With the round of proposals the same run passes.

**Wrong guess.** We took over from [E2](bugs/e2-most-machines-frozen.md) that a frozen majority cannot step forward, since restarted nodes on bad clocks look the same.
They do not, once a running seat votes with the time that it keeps and not with its clock. So the freeze now counts, if over f seats stayed awake.

## An island that has restarted

It learns the time if over f seats in it kept running, or [keeps it by its machines' uptimes](bugs/restart-in-a-cut-drops-blocks.md), and otherwise not. By its own clocks it could be a year ahead, and take the mesh along when the cut heals.
By its last certificate it would be behind, and liars could replay the heartbeats of that hour to make it fresh.

## Two limits that stand

`LookalikeTimesTest` plays each as two histories, which the nodes cannot tell apart. In one a block is seconds old, and in the other it ended an hour ago.

| limit | cure that was proposed | why not |
|---|---|---|
| fast-clocks | Count a hold by running time, or wait for an operator | After every real outage, ended blocks would be enforced again for up to 70 minutes |
| suspension-revives | Never enforce anew a block that this node has ended | A node that booted on a fast clock would then lack [live blocks](bugs/fast-clock-drops-blocks.md) while `fresh`. The block comes back, and says `stale` |

## What is left

- A majority under W waits the full 10 s after an outage of all. The second core showed its blocks on a tentative time meanwhile.
- Up to f nodes that are ahead are stale for as long as they are ahead. A restart ends that, unless they hold a certificate of that time.
- If all but f of those who start have lost the folders beside their keys too, the mesh can start before its last certificate. When that time comes again, its findings count.
  That (start-before-last-certificate) gives no wrong fresh answer: `DisputedOutagesTest.seatsThatLoseBothFoldersAndStartBeforeTheLastCertificateAreNotFreshWithoutIt`.
- A machine whose clock stands still with its uptime has no sign of it until its next probes, as before.
- No real machine was suspended. Nothing has run above 80 seats.

## The second core's bugs

All tests are in `MeshClockTest`.

| bug | now |
|---|---|
| S3 | `allClocksStep*`, `theFewWhoKeptRunning*`, `clocksSlewIt*` |
| E1, E1-most, E1-near, E1-half | `liarsAndWrongClocksThatStartFirst*`, `aBareMajorityThatStarts*` |
| E1-late | A limit: `aMajorityOfClocksThatAreAhead*` |
| E2 | `mostMachinesFreeze*`, `aNodeThatAloneStayedAwake*` |
| D14 | `aSuspendedNodeIsStale*`, `aPausedNodesFirstAnswer*` |
| M3, M3-median, M3-split | `liarsWhoNameManyTimes*` |
| A1 | `aNodeStartsWhileRoundTrips*` |
| G3-few, LA3, R5, TW3, S3b, M1, G4 | No log is set back, and `aMeshWhoseDataAndClocksArePutBack*` |
| LA1 | No time is taken back once it is known |
| G2 | Not ported here. It is about local blocks |

## A time that was taken under an old roster (L16-time)

"More than *f* keep it" assumes that every honest keeper is right. One that liars had misled, by a roster in which they were over 20%, came back and made them *f* + 1. Every block then ended (simulator seed 584).

| option | outcome |
|---|---|
| Take no reading from a node that is on an earlier roster | By reading, no cure: it takes the new roster within a second, and still has the wrong time |
| Go forward only for W − *f* seats | By arithmetic it moves the edge: at 16 seats, four misled nodes would do |
| An answer names the roster under which its time was taken, or last agreed by most. Only such answers lead | **Kept.** `OneMisledNodeTest#aTimeThatNodesTookByAnOldRosterDoesNotSpread` |

A node also no longer steps forward while most seats are silent, so one in a minority keeps its own blocks. One that is cut off with most of the old roster is still misled, and signs nothing afterwards until it is restarted.

For the same reason a finding stays `local` until most seats have been heard since (L16-minority). It is enforced all the same: a minority cannot tell three liars from three honest accusers.
