# first-witness-punished

**Found by** a model that wrote none of the code, testing decisions on real nodes.

**How it showed.** One sensor accused 60 prefixes a minute before two others, and a quorum confirmed the attack. Ten minutes later a quorum confirmed that the hosts were clean. The first sensor fell to 0.04.

**Cause.** The benign quorum became a late outcome for the day that ended 10 minutes before it. Such an outcome is excused if over f seats were wrong, and so an attack with over f accusers leaves no record. But the end of the stretch could fall between the accusers.
Two more ways turned up in reading. A lone witness was punished for what it repeated after the attack's quorum. And that quorum was never certified if an outage, or a benign quorum, came within its first 10 minutes.

**Fix.** A quorum's stretch runs up to the quorum. Its last 10 minutes cost nothing, but count toward the excuse, so a find now names its stamp and not its hour.
After an opposite quorum a stretch begins 11 minutes later. To give it none [shielded liars](old-attack-shields-smears.md). A quorum waits for its claim from when the node saw it.
Remembering that a prefix was confirmed both ways was rejected: a restart forgets it.

**Test.** `HonestSeatsTest`: `theFirstWitnessOf…`, `norOnceEveryNodeHasForgottenTheAttack` and `norDoesItsOnlyWitnessThatWentOnReportingIt`.

**Cost.** A find takes 8 bytes of memory in place of 4, and the search also pulls the wrong verdicts of those 10 minutes.
