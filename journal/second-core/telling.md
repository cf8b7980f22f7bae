# What a reporter tells

Every entry is logged and witnessed. It is **told** when it is in the news of a page, which goes to every node.
A node's cost follows what is told, so a reporter holds back the accusations that can change nothing yet, and tells
them with their age if that changes. Clears and confirmations are always told. A mesh of up to 300 seats tells everything.

## Quiet once blocked

More accusations of a blocked prefix can only move the end of its hold. So a reporter goes **quiet** once it holds the block,
and more of its sample do than can be liars. It speaks again:

- **Before the quorum expires,** 15 to 115 s ahead by the prefix, so that renewals do not fall due together. The newest
  accusations go first: those of a little more time than the last quorum took. If they make no quorum in 5 s, all go.
  A prefix whose quorum takes over half a life to gather is not quiet at all.
- **Once, sooner,** at a point of its first rest that goes by the prefix, so that those blocked together part for good. Only the newest go then.
- **When clears could be a quorum.** A lift waits 3 s for [that answer](#answering-clears), and until the seats that have neither answered nor been spoken for are too few to outdo it.
  That last wait is skipped if 41% have cleared within 3 s, which liars cannot have tipped.

## Cold verdicts stay in their cell

A prefix is **cold** while its told support is under 8%: more than 13 points from the threshold. A reporter
leaves an accusation of it untold until one of these holds:

| told once | why |
|---|---|
| 12% of its cell accuse the prefix | the bound |
| told support reaches 8% | under 12 points are untold, so whatever has 21% shows over 9, and is then all told |
| 6% of its cell, and two at least, have accused it within 2 s | a sudden attack needs only one round of pages |
| 12% of its own site's seats in the cell, and two at least, accuse it | a small site can start a watch |

These count heads, not weights. One head is over 12% of a cell of 8, which therefore tells everything.

**Cellmates hear each other** before there is a page. Each sends the others the fingerprints of the cold prefixes that
it accuses, in the packet of its next bundle of news. This is unsigned, and is never evidence: a lie can only get a verdict told.
A member that has missed a message asks the sender for all that it holds.

Cellmates can accuse in the same instant. So 3 s after it has logged an accusation, a reporter counts again, and takes
any cellmate that it has not heard up to that time for an accuser. A cellmate whose log stopped 30 s before counts only for what it
had said.

A node takes no new verdict for cold until it has read back its own log after a start, nor while it is behind the news and its peers are not.
When all are behind, each keeps to its cell's bound. Either way it keeps what it holds, and marks its pages as behind. The holders of its log then tell what is wanted for it.

## When a reporter falls silent

A log is **silent** once it has had no page for a heartbeat and 1.5 s, or only pages that are marked as behind. Whoever holds its
pages then tells for it (`core.untold`): the last 5 s at once, and anything older when the rules above want it told. A holder puts
an **excerpt** into its own news: the entries, the reporter's sealed header, and the hashes that tie the two. So it is not believed about
anything, and its own allowance pays. Holders take turns a second apart, and one honest holder is enough.
In a busy mesh the silence and the turns are seconds longer, but for a few **early turns** of each holder.
Each page says whether its author is **prompt**: it has nothing left to tell for the silent logs, even by the early turns. If not, it says up to when it is. A log is spoken for once most of its witnesses are, or else after the longer wait.
While most seats cannot write, excerpts go over the links instead, and each node sends on what was new to it.
[The journal](../untold-verdicts.md) has the costs, and the cases that take over 10 s.

## Answering clears

No wait shows that an accuser has read the clears, so each seat says so. Once the clears of a block may be a quorum, its pages name the prefix in two **answers**:

| for | once |
|---|---|
| its own log | it has told all its accusations of the prefix. It is not quiet again while the answer holds |
| the logs that it holds | each has answered or has been told for, and it sees no newer quorum that outdoes the clears. A log that has not answered in 1.5 s, or longer on slow links, is silent |

A lift needs the first from so many seats that the rest cannot outdo it, or the second from more than twice as many as can be liars, and for the logs that lack the first from most of their witnesses that have answered at all.
A witness names the logs that it has told for, and counts only for those: a log that has answered it must be heard itself. It also names those of which it lacks pages, for which it counts only once all but as many seats as can be liars have answered.
Witnesses can all lie, so their word is never enough for a page whose header is here. A log that has not answered, and has left entries untold since the clears' time, counts as a certain accuser
until the node has fetched those pages and has heard every accusation in them. It fetches them only if such logs and the told accusers could make 21%.
An answer holds for 5 to 10 minutes, which is less than a starting node replays, and is given again while the contest lasts, at once if a new roster gives the witness other logs. No seat is quiet while the second holds from more than can be liars.
Answers get only a quarter of the quota once half of its burst is spent. What a log owes of the prefix is told even if its bucket of excerpts is empty. A node that does not hold the block waits as long before it backs the clears with a notice. A seat that cannot write gives the second, with the same names, when it is asked for its last page.

## After a restart

Only a node that tallies knows what is wanted, of its own verdicts or of a silent log's. So after a restart or a stall of the whole mesh,
recent pages do not show that all has been told. A node whose tally starts goes through two **rounds of telling**, and each of its pages says how many are left:

1. It tells what its evidence calls for, and the last seconds of the silent logs that it holds.
2. Once enough seats are through the first, it tells what that has made warm.

A tally counts as current only up to the time at which enough seats were through both, and clears lift nothing until that is 1.5 s after they came.
Seats that cannot write say it when they are asked for their last page. Enough are more than twice as many as can be liars, or 40%, so liars and the dead cannot hold it up.
A round waits only for what was due when it began, and not for a log whose bucket of excerpts is empty.
A reporter that speaks again gets one wave to tell what is wanted, and then its holders do.
The price: while fewer seats than that can tally, every node is stale.

## What that means for an answer

- **`support`** is what has been told. Under 8% it is a floor, and under 12 points short. From 8% until the prefix is blocked it is exact.
  After that it is a floor again, and the block's `until` moves on only once in a life.
- **`watch`** needs 1% of *told* support from three sites. A site's accusations are told once 12% of its sensors in a cell accuse, two at least.
  An attack that only one sensor in ten sees, and over minutes, starts no watch.
- **`why`** lists every accuser of a prefix that is not blocked, and of a block those that were told. For a cold prefix it searches every seat's log, which takes about 40 s at 3,000 seats.
- **Credibility** scores what was told. An accusation that stayed untold counted at no node, and is neither rewarded nor charged.

## What liars can do

Liars in a cell can claim to accuse everything, or say nothing and be counted so. Where they are 12% of a cell, it tells all
its cold verdicts, as if there were no such rule. That costs traffic, and no answer. What they hide of their own verdicts counts for nothing.
A cellmate can make a node hold 500,000 fingerprints, 2 MB.
