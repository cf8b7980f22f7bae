# O1: a guest that was given a seat lost its log

**How it showed.** A guest's verdict was acknowledged as entry 1. Its key was added to the roster, as the guide said.
Its next verdict was entry 1 again, and no request reached the first. Found by an independent tester.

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

A guest that an older version seated already has two logs. Its id names the seat's, and the other is read by its number.

## A thief and a liar (O1-thief)

**How it showed.** The seated key was stolen, and a liar offered the thief's page 1 to repair. Every node fetched it, and the id then named that log.

**Cause.** A key's row always came first. Papers and pages cannot show which log is older: the thief of a seat's key can have it invited, and seal a guest's log with old stamps.
Nor can the order of the papers, since a liar that sees a roster first can invite its new keys.

**Fix.** The seats remember (`FirstLogs`). A node that has the news notes, beside its key, each guest that has written while its key had no other number. A read by id of a key with several numbers asks every seat.

| seats that say that another log came first | the id names |
|---|---|
| 70%, so that the honest ones are most seats | that log |
| more than can be liars | neither: a 503 |
| fewer, with 70% answering | the first that has begun, as before. A local read needs no answers for that |

A node that has noted the guest fetches no page of the row, unless the last case holds. So the thief of a seat's key gains nothing, unless an honest node that has the news has not heard of the seat yet. Then it gains that 503.

**Tests.** `StuckOrTwiceTest.norDoesAnyoneFetchItFromALiar`, `FirstLogTest`, and through the API `OneKeyOneLogTest.theIdStillNames...`.
That one once got a 503, most likely from a poll that had overtaken the roster. A read that is in doubt now asks again at once (`thoughTheSeatsWereAskedInVain...`).

**Cost.** Two messages (`repmesh/15`), and a fourth file, `last-seal/ID.guests`. Any seat can give a key a second number. The first read of such an id at a node then asks every seat, and waits 1 s if one is silent.

## Keys that are newer than the guest (O1-forgotten)

**How it showed.** A key that joined after the guest's last page had noted nothing. With 30% of such keys the id gave a 503, and with nearly all it named the thief's log.

**Fix.** The notes outlast the keys (`GuestNotes`). After each start, a node that knows of any guest asks its sample for theirs. Until most have answered it makes no note, and does not say that it has none.
It takes over what 70% have noted, and what more name than can be liars if the key has one number. If the key has several, it only *suspects* the guest, and passes that on. A suspicion can make a read a 503, but names no log and stops no repair.

**Tests.** `FirstLogTest.norTheThiefsOnceAllAre`, the two before it and the two after it.

**Cost.** Two messages and a flag (`repmesh/16`): 8 bytes for each guest that has written, from up to 128 seats at each start. The 503 that the thief of a seat's key gains from one misled node now outlasts the liars, since the others come to suspect its guest.

## Seats that are replaced while many are silent (O1-doubt)

**How it showed.** A new seat that fewer than 70% answered truly had only the suspicion. With many such seats the id stayed a 503.

**Tried first.** To ask for one word fewer, since the stolen key's seat is one of the liars. The test still failed: only 6 of its 11 seats answer truly.

**Fix.** Each new seat had to count the 70% again. Now a node that has noted a guest asks on until it has seen 70% note it, and is then *sure*. A new seat is sure on the word of more sure seats than can be liars, since one of those is honest.

**Tests.** `FirstLogTest.andTheGuestsOnceAllAnswerAgain` and the two after it.

**Cost.** A third list in `Guests` (`repmesh/17`). A new note has the sample asked again, at most every 30 s, and then ever more seldom, down to every 10 minutes, while a note is not sure.

## Left: O1-doubt

If under 70% ever saw the guest write, nobody is sure, and the id stays a 503 (`FirstLogTest.butItIsInDoubt`, expected to fail). There four of ten seats die before the guest's page and never return, and one of the others lies.
Let those four instead be cut off, take a roster that gives the key a seat, and seal that seat's log together with it and the liar. The key is then stolen, and its thief writes as a guest on the other side. The four die.
The five honest seats see the same in both runs, and the first log is the guest's in one and the seat's in the other. So only a 503 is right in both.

From reading: the notes are still lost, or only suspected, if the sure seats are replaced before more of them than can be liars have answered the new ones.
