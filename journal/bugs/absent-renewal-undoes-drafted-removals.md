# A failed renewal undid removals

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A renewal failed at a cut-off node. An import that dropped 1,100 networks was confirmed, and the key replaced. After the heal, 100 were denied again.

**Cause.** `renew` kept only 1,000 removals, of the last day by their drafts' dates, and the roster voided the rest.

**Fix.** It keeps all, as far as half the room goes. Beyond that the bug is open as unrenewed-removals: `renew` does not know whether the roster is meant to free room. Dating removals by their arrival fails at a restart. What is left to try is a last change in each renewal that voids the earlier renewals for that roster.

**Test.** `KeyReplacementTest.norOneWhoseDraftWasDaysOld`, and its case.

**Cost.** `--forget` frees nothing while the policy is under half full.

[A later fix](unrenewed-removals.md) closed the rest, and deleted this rule.
