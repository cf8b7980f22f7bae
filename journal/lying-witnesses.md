# When a log's witnesses lie

*Status: deleted design. Subject: logs.*

Above 16 seats a log has few witnesses, everyone knows who they are, and liars can choose to be them. Two rules still took their word.

## A hidden page

A bare majority of the witnesses acknowledges entry 1 on an island. The author loses its disk and starts on the other side, where
it also reaches one of the holders, who denies the page. In the simulator it then acknowledged another entry 1: at 20 and 64 seats with
one liar, and at 64 and 100 with three (`LostDiskTest`).

| option | against |
|---|---|
| A margin at the seal, and else a copy to most of the mesh | In a cut of 40% nearly every page would be copied to 128 nodes. More work is the wrong answer to an outage |
| Wait for every witness, or allow for all the liars that there can be | From about 20 seats, silent liars would stop any node that they chose, at every start |
| Allow for a fifth of the witnesses at every start | Too many plain restarts wait: see the last column |
| **Allow for one liar always, and for a fifth if the disk is known to be behind** | Two liars can still mislead a copy that looks current |

The share of starts that wait for their witnesses, with seats down at random (40,000 draws from a model of the rule, four sites):

| seats | down | before | now | now, with the disk behind |
|---|---|---|---|---|
| 20 | 4 | 0 | 0 | 0 |
| 20 | 5 | 0 | 3.6% | 30% |
| 100 | 10% | 0 | 0.04% | 0.9% |
| 100 | 20% | 0.5% | 3.5% | 19% |
| 100 | 29% | 4% | 17% | 50% |
| 3,000 | 20% | 0.01% | 0.01% | 3.7% |
| 3,000 | 29% | 0.3% | 0.7% | 33% |

A node that runs is not affected, and a page costs what it did. The larger margin never asks for more than three quarters of the witnesses,
so up to about 25 seats silent liars cannot use it. I expected it to stop three liars at 100 seats, and the simulator forked that log again: the seven
largest cells can seal with the author's, which leaves four silent, a quarter. It stops two. [The threat model](details/node.md#a-lost-disk) says why
no rule of this kind closes the rest.

## Most seats, where that is cheap

A seed then forked a log at 27 seats, with two liars on an island of seven. Up to 32 seats the witnesses and the author are about half the mesh anyway, so there a seal now waits for more than half the
*seats*. Any recovery hears from an honest one of those, wherever the liars sit. The other seats get a copy of the draft at once if the witnesses that answer would leave fewer than two to spare.
With 16 witnesses that is no message more in a healthy mesh of up to 27 seats, and otherwise at most 32 on top of 64 (arithmetic). A seal waits for a later receipt than it did.

## What would close it

The [last seal beside the key](bugs/k1-second-entry-one.md) has since closed it for a lost disk. For a machine that is put back whole it is open above 32 seats. It can be closed, but not for nothing:

1. A start must get past 20% of the seats being silent, or liars could stop any node. Today it gets past 30%. With the liars, up to half the seats can so tell it nothing.
2. If all who hold a sealed page are in that half, the start sees just what it sees when there is no such page, and seals another.
3. So before *each* seal, heartbeats included, the author must know that its holders are not all in any half that the attacker picks. Public holders show that only by being
   most of the seats. Private ones show it by chance: *k* receipts from *k* are all in that half with odds of 2^-*k*.

| seats that answer | all | 97% | 80% | 60% |
|---|---|---|---|---|
| private holders of each draft, at 100 seats | 18 | 21 | 40 | 84 |
| at 3,000 | 20 | 25 | 64 | 485 |

That is for odds of one in a million for each lost disk, so for 1,000 lost disks a year that are all attacked (hypergeometric, with no receipt to spare).

| option | against |
|---|---|
| Those holders on top of the witnesses | A fifth more messages at 3,000 seats and half as many again at 100. Each seal waits for the slowest of them. A cut of 40% multiplies the work |
| Those holders in place of the witnesses, who get only the sealed page | No more messages while all is well, and no start would wait for witnesses. The same price in an outage, and a new write path. Not built; it is the one to try |
| Each start opens an epoch, and pages of two epochs are no fork | Two acknowledged entries could still get one number, which breaks promise 1. And a liar could show two histories and never be caught |
| Acknowledge only once the news has spread | Saves what was acknowledged, but the author still forks on a page that was not |
| Ask the sample now and then, not for each page | The page that was sealed since is hidden just the same |

## Made-up history

Above 80 seats, most of a log's witnesses were enough for repair to fetch without limit and to wait without end. With a lying author they could fill a disk,
or keep a node unrepaired for good.

| option | against |
|---|---|
| Four times the allowance for all such pages | That is every log of a large mesh: a month of a busy one takes a week |
| A multiple of what other logs hold | Slows the one honest log that is much busier than the rest |
| Go by the log's head | A reader may start at any page, so a liar can skip to any number |
| Check the chain against the allowance | One page that came by another way starts a new chain, with old stamps |
| **A budget for each log, of its allowance times the age of the mesh** | Large in an old mesh: at most 640 kB for each second at 100 seats (by arithmetic) |

The age comes from the seats' own first pages, of which more must be that old than there can be liars. They are asked only when a log needs more than the old limit.
What was spent is saved with the pages. So a liar gets, once, what it could have written anyway. Waiting on witnesses alone ends after an hour, with a warning.
