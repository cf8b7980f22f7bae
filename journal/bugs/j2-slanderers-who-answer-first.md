# J2: slanderers who answered first kept a node from catching up

Who found it was not recorded.

**How it showed.** Simulated, 16 seats, all in reach. Three liars attested a low weight for one honest seat, and seven honest seats answered 0.8 s later than the rest. A node that restarted took no block and never turned `fresh`.

**Cause.** A poll ends half a second after a majority has answered. Since [D3's last fix](d3-heads-not-credibility.md) those eight answers can settle nothing. The node then dropped the poll and began another, which heard the same eight.

**Fix.** Such a poll of all seats stays open for a further answer, and asks the silent again.

**Test.** `DiscreditedSeatsTest.slanderersWhoAnswerFirstKeepNoRestartedNodeFromCatchingUp`. It passes before D3's fix, and fails with that alone.

**Cost.** If no further seat answers, those who have are asked again after 8 s, and not 2.
