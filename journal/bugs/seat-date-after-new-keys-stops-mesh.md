# seat-date-after-new-keys-stops-mesh

**Found by.** A model that wrote none of the code, testing the operator's procedures on real processes. With a second roster in place of the date it is roster-after-new-keys-stops-mesh.

**Seen.** Four of seven seats got new keys, and the old ones handed over. A waiting seat's date passed, or a second roster came, before the restarts. With all new keys running, the mesh stayed `stale`.

**Cause.** The old keys sealed for the later term, which dropped the signed closing. To pass a term over takes W of its keys, and to close takes W old ones. A machine runs only one of the two.

**Fix.** A seat that holds a closing is ready for no later term, unless that is forced. The same deadlock came if the later term was due while the closing was still being signed. So a sealed seat is ready only while it hears W keys of the sealed roster.

**Left, by reading.** If the later term falls due in the moment between W seats being ready for the first and their hearing of its seal, both seals can form. Force ends that.

**Cost.** A roster that is handed over to seats that never start is ended only by force, as before.

**Test.** `RostersInARowTest.aLaterTermWaitsForTheNewKeysOfOneThatIsHandedOver` and `soItDoesIfTheClosingIsSlow`.
