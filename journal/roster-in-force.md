# One roster, one sum

*Status: deleted design. Subject: rosters.*

## The problem, and how we knew

Outside tests broke promise 3 by doing what the runbook says. A liar of 6 voted and sent a call, the operator retired it, and
all five honest nodes blocked its victim at a support of 0. And a mesh of 5 that was given 25 more seats could never block
again: with all 30 accusing a prefix, support was 18.7%.

Both came from a tally whose two sides were of different rosters.

- To settle a block that one node had made just before a change, the others judged its call by each seat's highest weight of
  the last half minute, and by the lowest floor. So a retired liar kept its weight, against a floor that its leaving had lowered.
- A new seat was below the line at once, and had to earn its way above it through quorums, which the new count had put out of reach.

We had two tests that *demanded* the first behaviour. We had been thinking of promise 2 only.

## When a new seat counts

| option | what happens when 5 seats become 30 |
|---|---|
| At once, at full weight | The five running nodes are a minority until eleven more start: nothing is acknowledged or blocked. The new nodes need 6 peers to attest a block, and only 5 hold it, so they never get the old blocks |
| At a stated time in the tally, but at once in every majority | The same outage, for as long as the new sites take to build |
| **At a stated time, in everything** | Nothing changes until then. The new nodes catch up under the roster of five, and hold every block when they join |

We chose the last. `Roster.at(time)` is the whole mechanism: the stated time arrives at each node as a roster change like any other,
and no other rule knows of waiting seats, which to them look like guests. `cluster grow` publishes twice, to give the
seats their time only once they are up. When it did not, and 25 seats counted before they had started, all 25 lacked a block that the
five founders held (real processes). Nothing safe can mend that afterwards: five of thirty may all be liars.

It made the clock part of the roster. A node whose clock is set back a year would see five founders, ask only them for the time, and believe three
captured ones. So while any seat waits, a node also asks a sample of all the listed seats, and prefers their median.

## A quorum that only some nodes found

| option | result |
|---|---|
| Judge calls by the old roster for a while (the first design) | The bug. Keeping the old floor together with the old weights mends that instance, but a key that is captured today could still vote in a roster of five |
| Leave it | With a verdict every 5 ms as 6 seats became 40, 9 prefixes stayed split, at 33 to 39 of the 40 nodes (simulated) |
| Catch up in full after each change | 128 snapshots of 400,000 blocks, over 1 GB at each node (arithmetic) |
| **Spread it through the sample, or else withdraw it** | No prefix is split 10 s later (simulated, `RosterInForceTest`) |

A holder withdraws only on denials, never on silence, and only a node that was following the mesh at the quorum's time may deny it.
Without that, new seats that started late would have outvoted the old ones, and lifted real blocks.

With this, a retired seat's last pages serve no purpose, and the ten seconds in which they were still taken are gone.

## Seats that count too early

Nothing stops an operator from giving seats a time that comes before they run. Three of 10,000 seeds then showed the newcomers catching up
from each other: they were a majority, and agreed that there were no blocks and no debts. So a catch-up now also needs enough answers from the
oldest seats, or from seats that have themselves caught up at some time. Counting only the latter would stop a mesh at its founding. The price
is that newcomers stay `syncing` while the old seats are out of reach, which the simulator's check of freshness had to be told.

A tester on real processes retired 4 of 7 seats and left them running. They never heard of it, and went on acknowledging as a mesh of their own.
A node now hands a roster to those whom it retires before it drops them.

## A replaced key

At first we left rotation alone: the old key's pages counted for the seat if they were stamped before the new key's first page. An
independent review broke that in three ways (simulated). If the new node started late, the thief could vote meanwhile, on top of the
other liars. A forker's one-sided vote came back to life when its seat was given a new key. And the old key could fork after its
replacement, with no grant made for it.

Each had its own patch on offer. Instead the pool now files a verdict under its key and not its seat, so a replaced key is a retired one,
and a rotation is a change of roster like any other. That removed the rule for where an old log ends. The price is that an honest seat's
live verdicts stop counting when its key is replaced.

## Wrong guesses

- We expected that asking the sample about any call would be enough. It was not where the evidence is on the disk: by the new roster
  the prefix is cold, so its call was forgotten before the question was due. The call is now kept with the case.
- We nearly let any seat's time be in the past. Readers hold authors to a smaller allowance an hour after that time, so a roster that took
  two hours to sign would have made honest pages invalid. That was so in the first design too. `roster publish` now refuses it.

## A roster that outlives the data

A wiped node started from its roster file. Once liars make a majority of that roster with it, they can play the whole mesh as it was at a first start
(seed 5702 on `9cf727ac`, simulated). The node sees exactly what it saw on that day, when it was right to say fresh. So no rule that it applies to what it hears can tell the two apart.

| option | why not, or why |
|---|---|
| A stranger's link may bring a newer signed roster | It is a race. The liars answer at once, and no wait is long enough for a dial that a cut holds up. It would shorten the wrong answer, and let anybody make a node check signatures |
| Rosters expire | The offline keys would have to sign on a schedule, and a missed date would stop the mesh |
| Overwrite `roster_file` | It may be shared, or be the operator's next draft, and the node would need to write to the folder of its config |
| **Keep a copy beside the key** | The node never goes back, for as long as it has the key that it had |

What is left is a machine that is rebuilt from a backup of its key and an old roster file. That is the first start again, and only the operator knows better.
