# L17: lies that cost nothing, and bait that sinks honest seats

Four cases, all in `UnpaidLiesTest`. None lets liars block or lift. One is fixed.

## A shared mistake repaid older lies. Fixed

**How it showed.** Three liars of 20 were caught on 100 lies. A hundred minutes later ten honest seats were fooled, and the liars were back at full weight.

**Cause.** The write-off came off every debt, whenever it had been run up.

**Fix.** What the debts have gained in the minute is written off first, and only from that gain (`WriteOff`). The old write-off follows, so still at most *f* seats are under full weight.

**Test.** `aSharedMistakeRepaysNoOlderLies`.

**Cost.** A second pass over the seats for each open minute. No format changes. An honest seat that bait had sunk is no longer raised by a later shared mistake either.
The arena's tables are from before this change. Its study `fooled` still passes (100 seats, one seed), with much the same figures.

**Left.** With *f* seats sunk, the *f* most fooled still owe what they got wrong beyond the next, and that much comes off everyone.

## A vote dated a life back is never scored (L17-dated). Not tried

It makes a quorum with new votes, and has left the evidence a minute later, before the confirmations come. `aVoteThatTipsAPrefixIsScoredWhateverItsDate`.

**To try.** When a node finds a quorum, it keeps the accusers whose votes are about to go for one more life, and scores them in the minute of the quorum's newest vote.
A node that restarts cannot replay those, and must go by the counts that it adopts from its peers. The risk is that nodes' weights then differ by more than agreement allows.

## Liars pay nothing for lies that a fooled seat shares (L17-shared). No fix is possible

`liarsPayForLiesThatAFooledSeatShares`. Three liars and one fooled seat have the very logs of four fooled seats. To sink the first is to sink the second, and so on up to a
[fleet that can block nothing](shared-mistakes.md), which breaks promise 2. The line could lie at more than *f* seats, but liars would hide just beyond it.

## Aimed bait sinks honest seats (L17-bait). No fix is possible

`baitThatIsAimedAtAFewHonestSeatsDoesNotSinkThem`. Three baited seats have the very logs of three liars, and were as wrong. A rule that spares them spares every liar.
