# H9: liars alone kept a lift from every node

Who found it was not recorded.

**How it showed.** Above 300 seats (simulated), with every honest seat up. One liar hid a page. Three more sealed a page in turns, and showed each to one honest witness 0.6 s later. No node lifted for as long as they went on.

**Cause.** Whenever a page came that it had lacked, a witness began to read again, and answered only at the end of that. So this one never answered. With the liars that made more silent seats than can be liars, and the hidden page counted as an accusation.

**Fix.** A reading always ends, and its answer stands until the next has ended (`Contests.reviewHeldLogs`).

**Test.** `SilentReportersTest.norDoPagesThatTheyHideAndShowInTurns`.

**Cost.** A witness whose pages come during a reading answers twice, where it answered once.

**Left.** [H10](h10-liars-hold-up-a-lift.md).
