# I4: liars keep a mesh stale after its new seats started late. Open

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

All have seed 606, and [L16](l16-steered-in-a-minority.md)'s stale false blocks at the rebuilt node. A simulated mesh gave the same states on `5da383df` and `308bbf50` in four variants. With seats that start 25 s early, all were fresh and right on both.

**Cause.** There are two parts.

- The missing blocks are [L12](l12-blocks-that-few-hold.md). Three honest holders are no more than *f* of 16. The rebuilt founder takes the blocks under its old roster, and withdraws them under the new one: those are the false lifts.
- The staleness is [V8's rule](v8-new-seats-fresh-on-their-own-word.md), and goes further than its recorded cost. While an older seat holds a state that a node lacks, a node that has lost its assurance must be level with 5 of the 7 founders (`DecisionLane.mayLackWhatOlderSeatsHold`).
  Three liars who attest a made-up block leave 4. The honest founders are caught too if they lose their assurance, as they do while only 7 of 16 seats answer. In the run in which the seats started 4 s early, they stayed fresh.

So it needs no missing block. In the simulated mesh with no lost disk, all 13 held the true block and were still `stale` after four minutes. Renewing the block did not help. From reading, it lasts until the liars stop or are retired, or for a life and a hold after the growth: 70 minutes.

**To avoid it,** have new seats [`fresh` before their time](../../docs/operating.md#growing-a-mesh).

**No safe fix is known.** To a new seat, three founders who make a block up look like V8's three who alone hold a true one, so dropping the rule brings back wrong answers marked `fresh`.

**Tried, and undone** (`6cbd06d5`). A founder that was assured as the new seats began to count was exempt from that rule, and more than *f* such founders assured the rest. The test then passed.
But a founder that was cut off in the last 8 s before a growth could be `fresh` without a block of those seconds, by reading. That is a wrong answer in place of a wait. By its numbers, the black-box case had too few such founders to be mended anyway.

**Test.** `LateGrowthTest`, in which three are expected to fail. The fourth guards against a fix that lets a founder be `fresh` without a block.
