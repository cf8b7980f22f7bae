# N2: a verdict that waited in a draft was acknowledged, and never counted

Found by an independent tester of the core, on real processes.

**How it showed.** Two of 7 seats posted a verdict as a cut of 11.5 minutes began, and retried under its key. They got 200 after the cut, but it counted nowhere, not even with a new accusation by another seat.
The same if they were down for that time.

**Cause.** A draft keeps its stamp however long it waits, and the verdict had expired when it was sealed.

**Fix.** A draft that is 20 s old and has a request with a key is replaced by one without its entries. None of them was acknowledged, so a retry logs them anew, with a whole life. A tally looks back 25 s beyond a life, so a younger draft misses no quorum. A request with no key is never acknowledged late, so a draft of those alone stays (`ThreeSeatsTest`).
The verdict counts from its retry, like any other that got 503 in the cut. It makes no quorum with verdicts that have expired by then.

A recovered draft is replaced only if no earlier life can have sealed it (`Recovery.mayBeSealed`). The record of the last seal says so, but may have been put back with the machine.
So an operator must have vouched for the disk, or the seats that lack the draft must be a recovery's quorum by themselves. With their answers alone, the log would always have gone on without it.
The model has this rule too.

**Tests.** `WaitingDraftsTest`: a cut, a crash and a pause. `aRecoveredDraftThatMostSeatsHoldIsSealedHoweverOld` guards the other side.
On real processes, with the cut and with the kill, the verdict now makes a block with the new accusation. The tester's script still fails: it also asks for a quorum with verdicts that had expired before the 200.

**Cost.** A verdict that got 503 at the start of a cut of over 20 s may no longer appear without a retry. A node whose drafts all take over 20 s logs no requests with keys. A start with a late draft waits up to 3 s for silent seats, not 0.5 s.

## A page that cannot be replaced (N2-held)

**How it showed.** The page was sealed just as the cut began, or its author crashed while many seats held the draft. After a life, its retry was acknowledged and did not count.

**Fix.** An author notes the requests of a page that is a life old before most seats have it (`UnheardRequests`). The retry of one gets its old numbers, but only once a new page has told its verdicts again, as news with no entry.
The note then goes, so a later retry changes nothing. Nothing is dated back, and other nodes need no new rule. `why` and recounts read the news too.

**Tests.** `WaitingDraftsTest.aVerdictInSuchADraftCountsToo` and the five after it.

**Cost.** Such a verdict counts from its retry, while the log has it in its old page. If the seal did get out and only the receipts were lost, it counts twice: a life apart, and the second time against any clears in between.
Confirmations are not told again. The note is the named value `unheard`, so it goes with a lost disk, and a restart between the seal and that note goes by what the holders show.
