# old-retirements-bar-new-seat: a new seat waited for keys that were retired before it

**Found by** a model that wrote none of the code, testing larger meshes.

**How it showed.** A mesh of 10 retired two seats, and later added one. With 7 of 9 up, that one took no verdicts.

**Cause.** A roster does not say when a key was retired, so a new seat counted each as a silent holder of pages that it might have written.

**Fix.** Seats say in their answer from how many retired keys they have taken all logs over. Of over f that say so one is honest, and its mark has whatever those keys helped to acknowledge. That needed [another fix](put-back-author-hands-over.md) first.

**Test.** `WaitingForSeatsTest.keysThatWereRetiredBeforeASeatExistedDoNotKeepItFromWriting`.

**Cost.** One more number in `LogEnd`. While a retired log has no known end, the earlier count stays.
