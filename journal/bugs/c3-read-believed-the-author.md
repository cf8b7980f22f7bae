# C3: a read believed a forker over all its witnesses

**How it showed.** Above 16 seats, a node that did not hold a captured seat's log answered 200 with the other branch, even after the fork was proved. Found by an independent tester of the logs.

**Cause.** A read took the first answer with a good seal, and asked the author first. Its spot check came after the answer.

**Fix.** A read asks the log's witnesses and the node's sample at once (`EntryPoll`). It asks every seat if the key has forked or is retired, or if those have proved nothing, and never asks a forker. A page is given if

- most witnesses have it and have [checked it](c1-pages-beyond-the-end.md), and they are more than can be liars, or the reader is one of them; or
- every seat was asked, nobody shows another, and it [leads to the pages](p3-liars-say-archived.md) of those who have archived it. 70% must have answered, or over half if [enough witnesses](p4-witnesses-that-missed-a-page.md) show it.

Other seats can object but have no vote, since the author can give its other branch to any of them. Where the reader's own disk has an unbroken run, only the last page is put to the others.

**Tests.** `RewrittenHistoryTest.aReadDoesNotTakeAProvenForkersWordAgainstAllItsWitnesses`, `seatsThatTheAuthorHasGivenAnotherBranch...`, `aReadDoesNotTakeTheWordOfWitnessesWhoMayAllBeLiars`.

**Cost.** Each 256 pages take a round trip to up to 128 seats and the witnesses. A reader that does not hold the log gets a copy from each holder. A seat that is down adds 0.3 to 1 s to a read
that runs to the log's end, and above 80 seats to every read. A node that reaches too few reads other logs only with `local=true`.

## Asking every seat (C3-sample)

At first the sample was enough for the second case. Above 129 seats it can lack every honest keeper, and a read then gave the branch of a thief who had all the witnesses. They could also hide the end of a log whose news was forgotten.
`ForgedPagesTest.aReadAsksEnoughSeatsToMeetAnHonestHolder` and `aReadWithNoNewsAsksEverySeatWhereTheLogEnds` show both. A larger sample would not do: to miss 14 keepers at odds of 1e-10 it must be 80% of the seats.

So above 129 seats a read at a node that is no witness of the log opens a link to every seat, which closes after 30 s without use. At 3,000 seats dialling takes about 30 s of CPU (arithmetic; not run), so the first
tries can be 503s. Read a large mesh's logs at one of their witnesses, which needs only the others. Above 45 seats, a node that is cut off with a minority can no longer read on the word of most witnesses alone.

## What is left

In both, the answers that a reader gets are those of another case. That is no proof that there is no fix, since a reader could know more.

- **C3.** Where holders differ and no branch has enough witnesses, the read is a 503. Above 80 seats that is so at every node that is no witness (`OldPagesTest.norAtASeatThatIsNoWitness`, expected to fail). One honest holder against 15 liars looks just like one liar against 15 honest holders, since the thief's pages carry whatever time it likes.
  An honest witness knows which it is, and now gives the entries (`oneLyingWitnessCannot...`).
- **C3-silenced.** If every honest holder is down or cut off, but most seats are not, a read gave the branch that the thief and its friends show, even when that proved the fork. A forked log now gets no such benefit of the doubt:
  unless the witnesses prove a page, all seats but one must have answered, or up to 16 seats all but too few to be its honest holders (`ForgedPagesTest.aReadGivesNoForgeryWhileEveryHonestHolderIsDown`). That costs only reads which one liar could stop anyway.

  It remains where nothing in reach shows the fork, as for any page whose news has been forgotten (`norOnceItsNewsIsForgotten`, expected to fail). That takes over 16 seats. The reader then gets just the answers that it gets for an honest log
  while a few seats that hold nothing are silent. The same rule was tried for every log. It closes the case, and fails `anHonestLogIsReadWhileAFewSeatsAreDown`: above 80 seats any two silent seats, or two liars, would stop all reads but those at a witness, for good.

No rule that goes by the answers alone mends these while a page has fewer honest holders than there can be liars ([L6](l6-keepers-that-are-captured.md)).

## Two tries at using the reader's own news

Both were built and run, and are left out.

**For C3,** a page that the reader has followed as news counted as its own word, as a witness's check does. C3's test then passed. But a reader that was cut off for a moment has followed the thief's page, and it gave that
on the word of 15 lying witnesses, where it now answers 503 (`OldPagesTest.forItsNewsMayBeTheThiefs`). Waiting until the news has stood would not pass C3's test. From reading, it would also outvote an entry that an [island](v16-a-verdict-on-an-island.md) has acknowledged.

**For C3-silenced,** each node saved the hash of every 4,096th page that it followed, and each second that of the last. While the silent could hide a page, and the witnesses proved none, a page had to lead to the next such mark. At 90 seats, after an outage of an hour:

| a page that the reader has no mark for is | C3-silenced's test | a forgery, at a reader that had followed the log | a forgery, at a wiped reader | an honest log with 4 seats down, at a wiped reader |
|---|---|---|---|---|
| refused | passes | refused | refused | **503** |
| given as now | **fails** | refused | **given** | read |

The first row stops ordinary reads at any seat that is newer than the entry, and of all that was written before the upgrade. The second does narrow the bug. But by arithmetic each such read of an old page then fetches up to 4,096 more,
and the marks grow without end, by 2 MB a day at 3,000 seats and a page a second, in named values that the journal copies again and again. With a cap, older pages are as exposed as now.

Left to try: a file of its own for the marks, and a reader without any that takes those on which more seats agree than can be liars. That still leaves the last second before all nodes stop, which is the test's case, to be refused.
