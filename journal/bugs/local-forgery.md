# local-forgery: a local read gave a forgery at an acknowledged number

**Found by** a model that wrote none of the code, comparing the limits with the promises.

**How it showed.** A thief and the liars gave the seats that had missed a page another with its number. `local=true` there answered a plain 200 with it.

**Cause.** A local read believed the marks of a majority, even of the log's witnesses alone.

**Fix.** It takes W marks, like any read. Where W − 1 seats acknowledge, as 4 of 7 do, a forgery can have as many, and nothing tells the two apart. A 503 there would hide the three copies that a 200 promises, so the answer gives the entries with `provisional_from`. A 503 once the fork was proved [hid the true entries too](split-hidden-at-holders.md), so the marked forgery remains.

**Test.** `StolenKeyTest.noLocalReadGivesAForgeryAtAnAcknowledgedNumber`, and the next.

**Cost.** With over 40% of the seats away, a local read of pages that are not final is a 503.

**Second attempt.** [Letting the older branch win](../older-branch.md) cured this, and lost an acknowledged page in the mirror case. That page also has the proof that no rule serves both.

**Cure.** [An acknowledged page can now be proved by the honest seats alone](../two-ways-to-acknowledge.md), so a local read needs no exception, and `provisional_from` is gone. `SplitLogTest` and `lab/cases/logs/split-log.py` show it.
