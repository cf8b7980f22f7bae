# TW1: an upgrade voided all live verdicts of a mesh that had once set its logs back

Found by an independent tester of the weights, on real processes, before the version that had it was released.

**How it showed.** Six seats had once set their logs back. One accused a prefix, all were upgraded to `repmesh/16`, and a second accused it. All were `fresh` without the block. A lift was missed in the same way.

**Cause.** [G3-own's fix](g3-a-lift-from-a-time-that-has-come.md) gives up pages whose author had missed the set-backs. A page of an earlier version has no count of them, and that was read as a count of 0.

**Fix.** Every new page has the count, even if it is 0. A page without one counts as it did before. A liar gains nothing by leaving it out, since it could state any count.

**Test.** `DecisionsFromAheadTest.pagesOfAnEarlierVersionStillCount`.

**Cost.** A byte in each page. G3-own's fix does not reach pages that an earlier version stamped ahead.
