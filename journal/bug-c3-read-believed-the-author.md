# C3: a read believed a forker over all its witnesses

**How it showed.** Above 16 seats, a node that did not hold a captured seat's log answered 200 with the other branch, even after the fork was proved.

**Cause.** A read took the first answer with a good seal, and asked the author first. Its spot check came after the answer.

**Fix.** A read asks the log's witnesses and the node's sample at once (`EntryPoll`). It asks every seat if the key has forked or is retired, or if those had nothing, and never asks a forker. A page is given if

- most witnesses show it, and more than can be liars; or
- nobody shows another, and most witnesses show it or so many have answered that an honest holder is among them.

Other seats can object but have no vote, since the author can give its other branch to any of them. Where the reader's own disk has an unbroken run, only the last page is put to the others.

**Tests.** `RewrittenHistoryTest.aReadDoesNotTakeAProvenForkersWordAgainstAllItsWitnesses`, `seatsThatTheAuthorHasGivenAnotherBranch...`, `aReadDoesNotTakeTheWordOfWitnessesWhoMayAllBeLiars`.

**Cost.** Each 256 pages take a round trip to up to 128 seats and the witnesses. A reader that does not hold the log gets a copy from each holder. A seat that is down adds 0.3 to 1 s to a read
that runs to the log's end, and above 80 seats to every read. A node that reaches too few reads other logs only with `local=true`.

## What is left

- Where holders differ and no branch has enough witnesses, the read is a 503. Above 80 seats none ever has (`OldPagesTest.oneLyingWitnessCannot...`, expected to fail). A local read at an honest witness still gives the entries. One honest holder against 15 liars looks just like one liar against 15 honest holders, since the thief's pages carry whatever time it likes.
- Above 129 seats the sample is not everyone. If the author and all the witnesses who answer lie, the sample has no honest keeper, and no fork is known yet, a read gives their branch (`ForgedPagesTest.aReadAsksEnoughSeatsToMeetAnHonestHolder`, with a small sample, expected to fail). Asking every seat each time would close that, for 3,000 links a read.
