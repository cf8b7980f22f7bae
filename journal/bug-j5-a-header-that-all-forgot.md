# J5: after a restart of all, lying witnesses lift a block again. Open

**How it shows.** Simulated, 25 seats under the rules of a large mesh. A dead accuser's last page is with a keeper that is paused, and liars are most of its witnesses. All the other honest nodes restart.
The liars top up old clears and say that they have told for that log. All 19 lift the block and say `fresh`.

**Cause.** [T1's last fix](bug-t1-topped-up-clears.md) needs the page's header. A node that does not hold a page has that only in memory: the log ended at page 15 before the restart, and at 14 after it.
If only some restart, they get it back from the others. The fix did not cause this, and should stay.

**Test.** `LyingWitnessesTest.norIfAllWhoHeardOfItHaveRestarted`, marked as expected to fail.

**To try.** Nothing was built. Nodes could keep the last header of each silent log on disk. That would not cover a page that was sealed just before all stopped.
