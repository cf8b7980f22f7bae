# The older branch of a split log wins

**The problem.** The fewest seats acknowledge a page. A thief then gives another with its number to the seats that missed it. `lab/promises/check.py stolen-after-a-cut` showed the result: [503s for good](bugs/split-unreadable.md), and [the forgery in local reads](bugs/local-forgery.md).

## Options

Only the last was built. The figures are arithmetic.

| option | against it |
|---|---|
| Acknowledge on over N / 2 + f marks | No writes with 30% away |
| Store the seats' signed receipts before the 200 | At 4 of 7 a thief gets as many for its own page. At 3,000 seats they are 115 kB for each page of 1 kB |
| Wait for a final head before the 200 | That takes 4 s of a post's 5, and one seat more than A |
| Put the page's hash in the 200, and read by it | Only the client that got the 200 could read |
| **Each seat keeps the time at which it marked a page** | It takes a gap of some seconds between the page and the forgery |

The wrong guess had been that at 4 of 7 "both stories leave the same bytes at every honest seat". They do, but not at the same times.
A 200 promises something only if its key was not yet stolen. So an acknowledged page was at A − f honest seats before any rival existed, and no rival can say that.

## The rule

A poll bisects this node's line with each seat whose mark is off it, and so learns that seat's first differing page and when it had it [`Branches`].

| seats that had one rival 2 s before this node marked its own page | this node |
|---|---|
| over f, and A − f with the silent ones | no longer gives its own page, even as provisional |
| A, with the author | moves its mark there |

In the second case its own page cannot have had W marks, so no read and no final head rests on it. That takes no clock: two seats can swap only if each marked after the other, by the times that they themselves state.
Up to 10 seats the author is the only liar, so the two cases are one.

The first case cannot be decided. Of 16 seats, seven say that they had X first, and eight have Y. Either two of the eight lie, and X was acknowledged. Or two of the seven lie, and had helped Y to W marks, or to a final head at one node.

**Built and taken out:** marks that move in that case too, as second-hand ones that endorse nothing. Plain reads then gave the true page at 11 to 22 seats, as provisional. But in the other story a read gave Y, and a later one X. A 503 is better than two 200s that differ: `anOlderPageNeverDisplacesALaterOneThatWasRead`.

## Clocks

A first draft compared the mesh's times. But the misled seats and the thief can be most, and start a time of their own that is behind. The forgery would then have been the older, and the holders would have given up the true page.
So a time is stated as an age too, and the later reading counts. Each step of the mesh's time against the uptime widens all saved times by that much [`MarkClock`]. A node that does not know the time states none, and moves no mark.

## What is left

- From 11 seats on, helpers of the thief who deny their marks leave the true page under A. Plain reads stay 503s. Signed receipts would end that wherever A is W.
- So does a roster that retires the key before the two sides have met.
- Where A is W − 1, a thief who signs first, to three of 7 behind a cut, wins against a page that the owner then has acknowledged by the other three. That key was stolen before its 200. Both branches used to stay, as disputed.
- A forgery within about 3 s of the first page that it replaces is a tie, as before. So is a split of which a holder is gone for good, or from before this version. After a long time without a final head the times are coarser: a log keeps 8 to 256 of them.
- Misled seats that are still cut off with the thief cannot know. Where they are A, a local read gives the forgery as provisional, as it must give a page that A have just acknowledged.
- The forgery wins if the misled seats marked it under a time that was behind by more than the gap, and all of them were then stopped before their clocks were put right.
- The Spin model has no times, and so no such move.

## Cost

About 15 bytes beside the key for each second of a log that is not final. A post waits for nothing new. A split that stays is polled every 20 s, or every 150 s at 3,000 seats, whatever their number.
