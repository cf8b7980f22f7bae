# Letting the older branch of a split log win: built, and taken out

*Status: rejected. Subject: logs.*

**The problem.** The fewest seats acknowledge a page. A thief then gives another with its number to the seats that missed it. `lab/promises/check.py stolen-after-a-cut` showed the result: [503s for good](bugs/split-unreadable.md), and [the forgery in local reads](bugs/local-forgery.md).

## Options

Only the last was built, as `96fac737`. The figures are arithmetic.

| option | against it |
|---|---|
| Acknowledge on over N / 2 + f marks | No writes with 30% away |
| Store the seats' signed receipts before the 200 | At 4 of 7 a thief gets as many for its own page. At 3,000 seats they are 115 kB for each page of 1 kB |
| Wait for a final head before the 200 | That takes 4 s of a post's 5, and one seat more than A |
| Put the page's hash in the 200, and read by it | Only the client that got the 200 could read |
| **Each seat keeps the time at which it marked a page** | [It can lose an acknowledged page](#why-it-was-taken-out) |

The guess was that a key is stolen after its last 200. An acknowledged page would then have been at A − f honest seats before any rival existed.

## The rule

A poll bisects this node's line with each seat whose mark is off it, and so learns that seat's first differing page and when it had it .

| seats that had one rival 2 s before this node marked its own page | this node |
|---|---|
| over f, and A − f with the silent ones | no longer gives its own page, even as provisional |
| A, with the author | moves its mark there |

In the second case its own page cannot have had W marks, so no read and no final head rests on it. That takes no clock: two seats can swap only if each marked after the other, by the times that they themselves state.
Up to 10 seats the author is the only liar, so the two cases are one.

The first case cannot be decided. Of 16 seats, seven say that they had X first, and eight have Y. Either two of the eight lie, and X was acknowledged. Or two of the seven lie, and had helped Y to W marks, or to a final head at one node.

**Built and taken out:** marks that move in that case too, as second-hand ones that endorse nothing. Plain reads then gave the true page at 11 to 22 seats, as provisional. But in the other story a read gave Y, and a later one X. A 503 is better than two 200s that differ.

## Clocks

A first draft compared the mesh's times. But the misled seats and the thief can be most, and start a time of their own that is behind. The forgery would then have been the older, and the holders would have given up the true page.
So a time is stated as an age too, and the later reading counts. Each step of the mesh's time against the uptime widens all saved times by that much . A node that does not know the time states none, and moves no mark.

## Why it was taken out

It worked: the scenario passed on real nodes, and in tests the true branch turned final at 7 and 9 seats, across power cuts and wrong clocks. From 11 seats on, with helpers, reads stayed 503s.

But the guess was wrong. An owner usually runs on, unaware of the theft. Let the thief sign first, to three of 7 seats behind a cut, and the owner then get its 200 from the other three. The forgery is now the older, and the rule makes it final and overwrites the acknowledged page. A 503 is better than that: `StolenKeyTest.aForgeryThatCameFirstToAsManySeatsDisplacesNoAcknowledgedPage`.

That case is also **the proof that no rule will do where A is W − 1.** Each honest seat sees the same messages at the same times in both cases, and the true page is the older in one and the newer in the other. Only to stop writing at 4 of 7 would end it.

So the scenario asked for the impossible, and is now two. Pages that W seats acknowledged are owed as a 200. Those of exactly A must be at their holders and in every 503's `disputed`, and no forgery may come unmarked.

## Waiting for a final head

Where A is W, a 200 could wait until its page is final. That was timed in `TestMesh` with no rule changed: 30 posts, one at a time, each until its page was final at its author.

| seats that run | over 3 s | over 5 s, and so a 503 |
|---|--:|--:|
| 7 of 11 | 30 | 30 |
| 10 of 16 | 30 | 30 |
| 11 of 16 | 26 | 18 |

Quicker checkpoints could help the last row only. In the others no head turns final, since that takes A seats besides the author.
