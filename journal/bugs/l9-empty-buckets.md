# L9: a block waits for a dead seat's bucket of excerpts

**Found by** the outside checks of `237feff`, among the documented limits.

Above 300 seats, holders pass on a dead seat's untold verdicts out of a token bucket. The tests are in `SilentReportersTest`.
They leave the log one holder, since the buckets of a mesh of 25 are too large for all to be emptied.

## A seat that died in a burst. Fixed

**How it showed.** With no liar, a block that needed an older verdict of that seat had not come after 30 s.

**Cause.** The last seconds of a log emptied its bucket, and what a warm prefix needed queued behind the rest of them.

**Fix.** What told support calls for goes first, and has half a burst more, which the last seconds cannot use.

**Test.** `aBlockDoesNotWaitForTheBurstInWhichAnAccuserDied`.

**Cost.** A holder may carry half as much again for one log at once. The rate is as before.

**Left.** A verdict that is itself among those last seconds, on a prefix that nothing else makes warm, still waits its turn.

## Colluders empty the bucket (L9-colluders). Fixed in part

**How it showed.** They accused all that the dead seat had left untold, which made it all wanted. A real attack's verdict queued behind the decoys.

**Fix.** Of what is wanted, the newest goes first, so a past flood holds nothing up. And a prefix whose told support is more than liars can give is *near*: it passes all the rest, and has half a burst more.

**Tests.** `norForThePrefixesThatColludersHaveMadeWarm` and `norWhileTheyKeepAtIt`.

**Cost.** A holder may carry twice the burst for one log at once, and looks a prefix up again as it comes near. The rate is as before.

**Left. Open.** An attack with no more told support than liars can give looks just like their decoys, so no order helps it while they keep at it (`norIfTheAttackLacksSeveralOfTheDead`, marked).
Liars with all their 20% can also make a decoy near, if one honest seat accuses it. Only a cheaper excerpt would mend these, such as one proof for all of a log's verdicts on the wanted prefixes.

**Tried, and left out.** For what is wanted, the logs that owe something shared half of the holder's allowance, in place of a 64th each. The marked test then passes, also with four liars' logs at the same holder and 12,000 decoys.
But that is because a holder among 25 seats has few logs and a large allowance. At 3,000 seats liars can keep 12 logs owing at each holder (arithmetic, not run). A dead seat's log would then get 35 excerpts a second for 14,
against 800 decoys, so the block is still late. And liars alone could make every node check 24,000 excerpts a second for 9,000, which is most of a core and would put all blocks off.

## While most seats cannot write. Not tried

Excerpts then go over the links, out of the same buckets, at about 450 a second for the whole mesh. At 3,000 seats that can be three prefixes a second (arithmetic).
No test shows it: a mesh that is small enough for a quick one never reaches that rate, and passes (`UntoldVerdictsTest`).

**To try.** Send each excerpt down a tree, and flood only its hash, in place of 16 copies from each node.
