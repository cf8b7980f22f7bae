# A node that skipped ahead took its relay for stuck

**Found by** `OvertakenNodeTest.itIsWholeTwentySecondsAfterASpellOnAQuarterOfItsCpu`, when another change moved its timing.

**How it showed.** After one spell the node took 21 s to be whole, where it usually takes 5 to 10. It stopped skipping with 17 s of frames unread, and pulled 550 kB of what it had skipped.

**Cause.** A node counts as behind only while its relay advances, and gave that 2 s of ticks. But one that skips takes an item of each log only in as long a time as it is late.

**Fix.** While it skips, the relay has as long as the node is late, up to 10 s.

**Test.** That one. The spell now takes 7 s.

**Cost.** If the relay of a node that is far behind does stop, it sweeps again up to 8 s later.
