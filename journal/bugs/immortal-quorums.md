# immortal-quorums

**Found by** a model that wrote none of the code, in reading.

**How it showed.** It was not played on real nodes. A liar could keep a quorum of confirmers beyond its 30 days.

**Cause.** A seat endorsed any quorum that it held and that was not due yet, and each such certificate stated it anew.

**Fix.** One that no longer matters is never endorsed, and so lapses with the history.

**Test.** `CertifiedOutcomesTest.aQuorumThatALiarStatesAgainEarlyIsEndorsedOnlyWhileItMatters`

**Cost.** None.
