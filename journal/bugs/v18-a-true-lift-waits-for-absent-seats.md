# V18: a true lift waited for absent seats. Fixed in part

Found by an independent checker of the promises, on real processes.

**How it showed.** In the black-box check (`two-outages`, seed 404, on `dff8de2e`), with no liars and idle cores. Two blocks were lifted while 5 seats of 11 were away. Those came back after 12 minutes, as 4 others left.
The five kept both blocks and said `stale` until the four were back, 80 s later. That breaks promises 33 and 38.

**Cause.** [R4's fix](r4-pages-that-liars-hid.md). Four seats of 11 may be all the honest holders of a page, so the recount assumed that their logs had accused, at any time.
But it had read those logs up to 12 minutes after the clears, and a hidden page can only come after the last that was read.

**Fix.** A recount makes a lift that **was owed, whatever the unread pages hold** (`OwedLift`). That takes two things.

- The clears are a quorum without the liars, who can date theirs back. To hide an acknowledged page, some liars must be among the holders that answered, so only the rest can be among the absent.
  With 4 of 11 away, 21% is enough if the absent have cleared. At most it takes 21% and *f* seats.
- Up to 10 s after the last clear that is needed, the accusations that were read and the logs that end sooner are under 20%.

It backs the time of those clears, and no later top-up. Any other lift is withheld as before.

**The real run again,** on `b0a8a999` and full cores: the five lifted both blocks within 3 s of their first answers, 56 s before the four were back. But they stayed `stale` until then.
The likely cause, which the simulator shows: another block had begun and been lifted in their absence, by a bare quorum. They could not back its clears, so they lacked a row of the two that had stayed, and were level with no wide majority.
Such a row is now no difference, at a node that has found those clears and does not block the prefix. With that the same scenario and seed broke no promise, in one run, and the five were fresh 7 s after their start.

**Tests.** `OwedLiftsTest`. `thoseWhoReturnLift*` and `aBlockThatBeganAndWasLifted*` are those two cases, and each fails without its fix. Three guards have liars hide a renewal.

**Cost.** Accusations from after an owed lift make a new block. If liars hide those, nodes lift and are `fresh` without it until one honest holder is back (`aNewBlockThatLiarsHide*`).
That is so of any block that they hide ([D9](d9-both-sides-fresh.md)). The five of the real run saw just the same, so every fix of that run has this cost.

## What is left. Open

A lift still waits, at nodes that say `stale`, if its clears may need a liar, or if the absent logs end within 10 s of them.
After an absence of under some 10 minutes it is the tally that decides, and that waits unless the clears are 21% and *f* seats. It does not yet ask who can be the liars.

**Tests,** marked as expected to fail: `SteeredRecountTest.aTrueLiftComesThoughItsHoldersStayAway` and `andTheSevenAreFreshMeanwhile`.

`simulate --nodes 8 --seeds 10` on `9704369d` is this case: five seats of 11 return as four leave, withhold two lifts, and say `stale`.
In that run they also lacked a block that had needed a forker's vote, and that only two seats in reach held. That part was not traced further.

**No fix passes the first.** Its six stop 5 s after the clears. Let four of them accuse in one more second, and the liars leave those pages out. The seven then get the same messages, the block is true, and no lift was ever owed.
To lift breaks promise 3 in that world, and to be `fresh` with the block breaks promise 36 in this one.
It was tried with 3 s in place of the 10: the test passed, and `OwedLiftsTest.norDoHonestClearsThatWereOutdone*` lifted falsely.

The second asks for `fresh` with the block, after a top-up. Its liars are clumsy. But if they leave out only the accusations and what follows, and date their clears before that, the seven see four true clears and six seats that stopped.
