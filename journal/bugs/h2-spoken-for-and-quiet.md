# H2: a seat was quiet while holders' answers still counted for it

**Found by** [an independent review](../review-held-back.md).

**How it showed.** By reading, and in one engine. A seat that was away for all of a contest gave no answer, and so was quiet afterwards. The holders' answers still counted for its log at the next contest.
One try to get a lift from this in the simulator got none.

**Fix.** A seat is not quiet about a prefix while more holders' answers hold than liars could give. It has them from the news, [all of which it replays](h1-forgotten-answers.md).

**Test.** `ContestsTest.aSeatIsNotQuietWhileHoldersMaySpeakForIt`.

**Cost.** A counter for each prefix that a holder has answered, and two look-ups for each quiet accusation.

**What is left.** A seat that writes and stays behind the news through both contests is told for only as any silent log is.
