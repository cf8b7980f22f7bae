# L17: lies that cost nothing, and bait that sinks honest seats

**Found by** the outside checks of `237feff`, among the documented limits.

Four cases, all in `UnpaidLiesTest`. None lets liars block or lift. Two are fixed.

## A shared mistake repaid older lies. Fixed

**How it showed.** Three liars of 20 were caught on 100 lies. A hundred minutes later ten honest seats were fooled, and the liars were back at full weight.

**Cause.** The write-off came off every debt, whenever it had been run up.

**Fix.** What the debts have gained in the minute is written off first, and only from that gain (`WriteOff`). The old write-off follows, so still at most *f* seats are under full weight.

**Test.** `aSharedMistakeRepaysNoOlderLies`.

**Cost.** A second pass over the seats for each open minute. No format changes. An honest seat that bait had sunk is no longer raised by a later shared mistake either.
The arena's tables are from before this change. Its study `fooled` still passes (100 seats, one seed), with much the same figures.

**Left.** With *f* seats sunk, the *f* most fooled still owe what they got wrong beyond the next, and that much comes off everyone.

## A vote dated a life back is never scored (L17-dated). Fixed

It made a quorum with new votes, and had left the evidence a minute later, before the confirmations came. `aVoteThatTipsAPrefixIsScoredWhateverItsDate`.

**Fix.** When a fresh node blocks or lifts a prefix, it keeps the verdicts on it that are over five minutes old (`OldVotes`). They are judged by their stamps, and scored in the minute five minutes after those,
which is the same at every node. So every vote that tips a prefix can be caught for about five minutes at least. `DiscreditedSeatsTest#liarsWhoTipPrefixes*` shows it in a mesh.

**Cost.** One more reading of a prefix's evidence for each block and lift, and at most 524,288 kept verdicts, about 20 MB. Honest verdicts that are that old answer for the block too. No format changes.

**Left.** A node that restarts in between, or was not fresh, lacks those votes. It has the debt from its peers, as for any claim that it has missed.

## Liars pay nothing for lies that a fooled seat shares (L17-shared). No fix is possible

`liarsPayForLiesThatAFooledSeatShares`. Three liars and one fooled seat have the very logs of four fooled seats. To sink the first is to sink the second, and so on up to a
[fleet that can block nothing](../shared-mistakes.md), which breaks promise 2. The line could lie at more than *f* seats, but liars would hide just beyond it.

## Aimed bait sinks honest seats (L17-bait). No fix is possible

`baitThatIsAimedAtAFewHonestSeatsDoesNotSinkThem`. Three baited seats have the very logs of three liars, and were as wrong. A rule that spares them spares every liar.
