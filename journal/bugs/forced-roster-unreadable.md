# forced-roster-unreadable

**Found by.** A model that wrote none of the code, reading the limits.

**Seen.** After a forced roster, acknowledged entries stayed unreadable even when a holder returned.

**Cause.** A closed row was carried unchanged through every later closing.

**Fix.** A forced closing treats the logs that earlier ones left without an end as given up again, unless they have forked. It covers each seat's mark. A new key marks what its disk has after a closed row's head, since the disk of a stand-in has no earlier pages.

**Cost.** It takes the enrolment keys: without them, a returned holder looks like a thief with the lost key.

**Test.** `ClosingCoversTest.toForceAgainTakesInWhatAHolderHasBroughtBack`, among 5, 7, 11 and 20 seats.
