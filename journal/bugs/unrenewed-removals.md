# A failed renewal undid removals in a policy that was over half full

**Found by** a model that wrote none of the code, testing the operator's tools. It is what [the first fix](absent-renewal-undoes-drafted-removals.md) left.

**How it showed.** Of 5,100 removals, `renew` kept 5,000. A renewal that had failed at a cut-off node could bring the other denies back after the roster.

**Cause.** `renew` guessed from dates and counts which removals no hidden renewal could undo.

**Fix.** One rule takes the place of three: a removal is renewed until it has outlasted one floor. It was in the mesh before that roster, so any renewal of what it ended is dated before the next floor.

| option | why not |
|---|---|
| A last change in each renewal that voids the earlier ones | If it spreads and the rest does not, it voids confirmed entries |
| Drop removals at once if every seat is present | A captured seat can hide a renewal and be present. Among 3,000, one is always away |

**Test.** `KeyReplacementTest.norOneInAPolicyThatIsOverHalfFull`, and the next. Both failed before.

**Cost.** Room is freed one roster later.
