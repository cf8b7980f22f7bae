# Seats that cannot write

*Status: deleted design. Subject: gossip.*

## The problem

A node was in touch, and its weights current, only while most seats had a recent page here. A seat that was
recovering or had a full disk sealed none, so it looked dead. With 2 of 7 down and two survivors restarted, or 9 of 20 and
one, every node went stale and nothing was blocked, although verdicts were acknowledged. The simulator called a node
connected only if it reached a majority *that could write*, so it excused exactly this.

## Options

Only the last was built. Figures are arithmetic.

| option | why, or why not |
|---|---|
| Go by the probes alone | They are a sample above 129 seats, drawn again until it answers: an island of 45% is lucky about one draw in eight. And a node that is behind with its pages answers and hears probes promptly |
| Signed heartbeats outside the log, spread like news | A second thing to sign, relay, pull and ration |
| Repeat the catch-up of heads | 2 MB a round at 3,000 seats, and one liar's gap holds it up for 24 s |
| **Ask each silent seat where its log ends** (`SilentSeats`) | If that page is here, the log is whole as of the question, which is all that a heartbeat says. The count stays exact, and each seat speaks only for itself |

Nobody is asked until most logs have been silent for 3 s. Then the sample is, and all silent seats only once 40% of the
sample are present, so a small island or an overloaded node does not dial the whole mesh. At worst that is 1,500 questions a second
at 3,000 seats.

Our first design stopped there, and would have hidden lag: a log that stands still is whole at any node, so where most
seats cannot write, a node could lack every new page and be fresh. Seats that do write answer too. A node is only as far
as it is with those whose last page it lacks, leaving out as many as can be liars.

The ages of silent seats' last pages also made the mesh look 5 s slow, which stretches every wait in an agreement. They no
longer count.

## Results

| case | `52a0110` | now |
|---|---|---|
| 7 real processes, 2 down, 2 restarted | nothing blocked, all stale | blocked in 0.1 s at all 5 |
| 7 real processes crash, 5 return and may not write | all stale | fresh, with their blocks |
| simulated: 20 seats, 9 down, 1 restarted; 140, 66 and 8 | fail | all fresh, and blocking |
| simulated: 300 seats, 147 down, 20 restarted | not run | the other 133 never miss a block; the restarted are fresh after 10 to 25 s |

## What is left

- Above 129 seats, a start during a deep outage is slow. Its sample must answer with twice as many as can be liars, and is
  doubled every 8 s until it does. At 3,000 seats with 49% down that is five times (arithmetic).
- Seats that cannot write give no votes and no seconds. If those that can weigh under 21%, nothing new is blocked, and
  `status` says so. A seat with a failed disk holds no pages either, so writing still takes a majority of working disks.
- The count of seats that are "heard" in `status` and the metrics is still of those that write.
