# I4: liars keep a mesh stale after its new seats started late

Found by an independent tester, with the black-box check on real processes (`old-roster-file`, seed 606, on `64b63784`).

**How it showed.** A mesh of 7 grew to 16. Three founders were captured, hid the true blocks and attested two made-up ones. A fourth lost its disk.
That one and the 9 new seats lacked 13 earlier blocks, and all 13 honest nodes were `stale` until the run ended, over two minutes after the last cut. They took verdicts and made new blocks, but refused confirmations.
**Every wrong answer was marked `stale`.**

**It is older than that commit's changes.** On full cores the check took so long to publish the roster that the new seats had no time to catch up before they counted. That decides the outcome, and the commit does not:

| commit | the new seats start | `block_arrives` | `no_false_lift` | `returns` | `agreement` |
|---|---|---|---|---|---|
| `64b63784` | 3 s after they count | 130 | 22 | 14 | 4 |
| `308bbf50` | 4 s before | 120 | 20 | 11 | 2 |
| `5da383df` | 29 s before | 0 | 0 | 0 | 0 |
| `5da383df`, with the start put off on purpose | 3 s after | 100 | 16 | 14 | 3 |
| `308bbf50`, the same | 3 s after | 100 | 16 | 15 | 4 |

All have seed 606, and [L16](bug-l16-steered-in-a-minority.md)'s stale false blocks at the rebuilt node. A simulated mesh gave the same states on `5da383df` and `308bbf50` in four variants. With seats that start 25 s early, all were fresh and right on both.

**Cause.** There are two parts.

- The missing blocks are [L12](bug-l12-blocks-that-few-hold.md). Three honest holders are no more than *f* of 16. The rebuilt founder takes the blocks under its old roster, and withdraws them under the new one: those are the false lifts.
- The staleness is [V8's rule](bug-v8-new-seats-fresh-on-their-own-word.md), and goes further than its recorded cost. While an older seat holds a state that a node lacks, a node that has lost its assurance must be level with 5 of the 7 founders (`DecisionLane.mayLackWhatOlderSeatsHold`).
  Three liars who attest a made-up block leave 4. The honest founders are caught too if they lose their assurance, as they do while only 7 of 16 seats answer. In the run in which the seats started 4 s early, they stayed fresh.

So it needs no missing block. In the simulated mesh with no lost disk, all 13 held the true block and were still `stale` after four minutes. Renewing the block did not help. From reading, it lasts until the liars stop or are retired, or for a life and a hold after the growth: 70 minutes.

**To avoid it,** have new seats [`fresh` before their time](../docs/operating.md#growing-a-mesh).

**Fix.** A node that was assured as the new seats began to count has missed nothing of the old roster, so V8's rule passes it over (`Assurance.noteAGrowth`).
That needs a roster that was known beforehand, and ends with a restart, or if the node withdraws a row of the old seats. More than *f* such founders assure all the others.

**Tests.** `LateGrowthTest`: `threeFounders*` and `norTheOtherFounders*`. The black-box case was not run again. By its numbers it is I4-few.

**Cost.** A founder that is cut off in the last 8 s before a growth can be `fresh` without a block of those seconds that no more than *f* honest seats hold.

## Left: I4-few

With no more than *f* such founders, the new seats, and founders that have restarted, still say `stale`. To them, three founders who make a block up, and three who deny it, look like V8's three who alone hold a true one, and three liars.
So dropping the rule brings back wrong answers marked `fresh`. `LateGrowthTest.norTheNewSeatsThen` shows it. Left to try: keep the exemption across a restart, saved with the decisions. That would not help a wiped founder.
