# confirmations-dropped

**Found by** a model that wrote none of the code, testing decisions on real nodes.

**How it showed.** Three of 7 seats confirmed 80,000 attackers, and then 100 lies. All got a 200, and the liar kept 1.0.

**Cause.** Each seat had room for 524,288 / N confirmations, or 1,024, and the newest were dropped in silence, however empty the table was.

**Fix.** All seats share 512 MiB, by an estimate of what a prefix and a confirmation take. From half of that, which is about 570,000 prefixes that three seats confirm, a node answers 429 beyond half of the old room. Others drop only once all is taken, and only beyond the old room.
Dropping a seat's oldest was rejected: they may still await their quorum.

**Test.** `CaughtLiarsTest.aSeatThatHasJustConfirmedABotnetStillHelpsToSinkALiar`, and `ConfirmationTableTest`. No test reaches the 429 through a whole node.

**Cost.** Up to 512 MiB more heap in a flood. Liars who fill the room hold honest seats to half of the old room, with a 429. And a node that starts during such a flood can drop an honest seat's earlier burst, if it refills the liars' logs first.
