# O1: a guest that was given a seat lost its log

**How it showed.** A guest's verdict was acknowledged as entry 1. Its key was added to the roster, as the guide said.
Its next verdict was entry 1 again, and no request reached the first.

**Cause.** Logs go by number, and clients by key. The key had two numbers, and `Directory` gave only the row.

**Fix.** A key writes one log. `roster publish` refuses a roster that seats a guest's key. A roster from a peer or a
file is still taken, since nodes that know different guests would otherwise keep different rosters, and any seat can
invite any key. So the rule is also kept where pages are made: an author whose disk or last seal shows a log of its key under another
number begins no second one and says why, and a witness that has such a log holds no first page. Only a page that the
key has signed counts, so a liar's invitation stops nobody. A read by id takes the first of the key's logs that has
begun, and `/v1/logs` also takes a number.

**Test.** `OneKeyOneLogTest`.

**Cost.** A guest needs a new key, and so a new id, for its seat. A liar that learns an applicant's key before the
roster is published can invite it. The refusal names that liar, and the applicant needs another key. No format changed.

## Above 16 seats

A row's witnesses need not hold the guest's log, and its news expires. So a key that had a seat forced on it, and denied its last seal, began a second log at 40 seats.

Before a node holds or stores page 1 of a key that has another number, it now asks every seat for that log (`OtherLogs`). One sealed page settles it, and stays on the disk.
It goes on once all have denied it, or after three rounds as many as a start waits for. `StuckOrTwiceTest.aGuestsKeyThatIsGivenASeat...` and the tests after it show that, and that an invitation alone stops no seat.

It costs nothing unless a key has two numbers. Then each holder of its first page dials every seat once, and that page waits for up to 3 s, or longer while many seats are silent. No format changed.

**What is left.** A guest that an older version seated already has two logs. Its id names the seat's, and the other is read by its number.

So it is if the seated key is stolen, and a liar offers the thief's pages to repair (`norDoesAnyoneFetchItFromALiar`, expected to fail). A node that has lost its disk cannot tell that from a thief of a seat's key
who has it invited, and seals a guest's log with old stamps: it sees the same papers and two logs. Refusing the row's pages, or reads by id, would let any such thief hide a seat's acknowledged entries, with no
mistake by an operator. So that was not built. Not tried: take an invitation of a key that has a row only from more seats than can be liars.
