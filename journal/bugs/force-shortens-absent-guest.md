# force-shortens-absent-guest, force-overrules-lone-survivor

**Found by.** A model that wrote none of the code, testing forced rosters on real processes, and the tests of [an earlier fix](force-with-a-lagging-survivor.md).

**Seen.** After a forced roster a log read 200 without acknowledged entries: 1 of 4 while its author, a guest, was down, and 1 of 8 where its author was the only survivor that had not missed archived pages. The fix's tests show the same for a seat that is down.

**Cause.** A forced closing took the log of every key that stays to end where the consenting seats had it. But only the author knows what the lost seats have acknowledged. It may be down, or be overruled since nobody can follow it.

**Fix.** A row **awaits its author** unless the author's heartbeat, signed since the seal, names a page of the row. A read to that log's end is a 503 that says why. That ends once the log is final up to an end that the author states. Later closings carry it, so it outlasts new keys and wipes.
Any seat accepts such a row where an honest one could want it, so seats that differ on whether they hear an author hold no roster up.

It is encoded as one more listed page, with no hash. An earlier node takes that for a page which it cannot get, so it too finds no end. It gives no receipts for that log until a later page is final.

**Not taken.**

- A note that each seat keeps for itself. New keys lack it, and in time they are all the seats.
- To close the log, as that of a lost key. A guest that was off for an hour would need a new key.
- To take a lone survivor's final head. Its pages cannot be tied to those that the lagging survivor has, so a liar could replace its log's past. That stays an operator's word: a forced roster with new keys for all the other seats. It was thought not to help afterwards, but does.

**Cost.** Until the operator gives that word, the lone survivor takes no posts, as before. The log of an author that never returns has no known end, like a lost seat's. Its entries are read by range, and to force again takes in what a holder brings back.

**Test.** `ClosingCoversTest.theLogOfAnAuthorThatIsDownHasNoKnownEndUntilItIsBack`, `norAfterRestartsAndNewKeysOnEmptyDisks` and `aLoneSurvivorsLogDoesNotEndWhereALaggingOneLeftIt`, and the case of this name.

**Beside nodes of `514f5c06`.** The case was played with those in two seats of seven, and in five. The roster took effect, and every node gave 503 while the guest was down. With two, all read the whole log once it was back. With five, its log stayed a 503 until they were upgraded. With at most f upgraded seats, the others can overrule those and give the short 200, which was not played.
