# OA6: a restarted sensor held back stronger evidence

**Found by** an independent tester of the operator's tools and the connectors, on real processes.

**How it showed.** Alerts of 0.9, 0.6 five minutes later, and 0.9 again gave three verdicts. With a restart before the third they gave two.

**Cause.** A start paired the highest confidence of all that it read again with the time of the last, weaker verdict.

**Fix.** Records from before the saved time of the last verdict no longer count towards its confidence. With no saved time, all do, and the renewal is due from the first.

**Test.** `DetectorsTest.afterARestartStrongerEvidenceThanTheLastVerdictsIsNewsAndTheSameIsNot`.
