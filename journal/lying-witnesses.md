# When a log's witnesses lie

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
largest cells can seal with the author's, which leaves four silent, a quarter. It stops two. [The threat model](../docs/threats.md#a-lost-disk) says why
no rule of this kind closes the rest.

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
