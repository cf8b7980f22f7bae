# heal-ends-read-early

**Found by** `check.py large-retirement`, once no read could end before any acknowledged entry.

**How it showed.** Five seats grew to ten, while three of the five were cut off and went on writing. Two reads of their logs began at new seats in the cut. After the heal both were a 200 without the acknowledged entries.

**Cause.** A poll keeps each seat's lowest end, but its newest word on whether it has taken the log over. So a seat's later answer vouched for the end that it had given in the cut.

**Fix.** A poll forgets a seat's end when that seat names a later term.

**Test.** `TakeoverTest.norDoTheirAnswersFromTheCutEndAReadThatOutlastsIt`

**Cost.** None.
