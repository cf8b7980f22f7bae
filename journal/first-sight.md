# Stopping a watched source at first sight

*Status: stands. Subject: sensors.*

**The problem.** A flood at three sites was stopped nowhere, not even at its victims. `local` needs 0.8, and the sensor keeps whatever can be forged at 0.75 or under.
In `bench spread`, blocks alone let through 92% of an attack that visits 10 sites of 40.

All figures are shares that got through from an attack's fourth site on, at 40 sites and seed 1 unless stated. [The guide](details/enforcers.md#first-sight-measured) has the method.
The aim was a tenth of what passes with no mesh. **It is met by volume, and for scans and SYN floods. It is missed for the mean attack,** through guessing and UDP floods.

| each change, added to the last | all flows | the mean attack | attacks on 10 sites |
|---|---|---|---|
| no mesh | 100% | 100% | 100% |
| pooled and local blocks | 29.4% | 59.9% | 92.0% |
| `limit` on the sensor's verdicts | 2.2% | 22.5% | 27.1% |
| **`limit` on suspicions too** | 1.2% | 20.0% | 23.6% |
| the early tier | 0.3% | 13.7% | 14.0% |

Seed 2 gave 1.0% and 17.9% by default. Both runs were made before some unrelated changes to the core.

"No mesh" is an easy rival, since a lone node acts only at 0.95. A site that blocks on each of its own alarms lets through 5.0% and 36.3%, so against that the mesh gains 4 and 1.8 times, not 10.
But a spoofer then costs innocent prefixes 60% of their traffic, against 19%.

## How soon is first sight

These were compared by reasoning, and only the last was built.

| option | what liars can then do |
|---|---|
| any packet from a watched prefix | limit every customer everywhere |
| a faint verdict, after 5 tries | add honest sensors' faint verdicts to their own. [That made pooled blocks before](second-look.md) |
| the sensor asks the node about each faint trace | nothing new, but it asks 200 times a second at most |
| **the sensor tells its node of faint traces of strangers, unlogged** | limit for a minute a stranger that fails 5 times here |

We expected suspicions to be the larger gain. They give 2.5 points of the mean attack, and take SYN floods from 4.6% to 0.9%.
Their price: of 44 smeared prefixes 4 were limited and not 2, and with six forged SYNs 12 and not 1.

**Sparing customers** was measured by taking it out. Liars with six forged SYNs then had 41 prefixes limited and not 12, and the attack traffic that passed was the same.
Our attackers do not try to pass for customers. One that does is limited at its first verdict.

Three logins prove the address but not the attack, so they only limit. Blocking on them would stop slow guessers, and would let three liars lock out any administrator.

## Why the mean attack stays over a tenth

Guessing and UDP floods are 16 of its 20 points. **No rule of first sight can reach 10,** since the early tier still lets 13.7% through, and that blocks as soon as three sites accuse, with no sight at all.
The rest passes before those verdicts: a UDP flood's first record takes 30 s, a slow guesser never makes 15 logins, and the attack reaches a new site every 5 s. Only verdicts on less evidence would change that, and those add to what liars say.

UDP floods are the one kind with no suspicion, so one was tried at a tenth of a flood's rate (`3faeab76`). They fell from 54.7% to 50.4%, and the mean attack from 20.0% to 19.3%. The innocent lost no more.
It was taken out all the same. Liars alone could then cut any one-way stream of 2,000 small packets a second, such as syslog, to 100, and the benchmark did not show that.

A slower meter for login ports was not tried. By the early tier's column it could gain 1.9 points at most, and it would let liars slow any administrator.

## What the meter counts

The first meter passed 2 SYNs and 100 datagrams a second (`2d7979bf`). At 10 sites, with faster attacks and hops of 10 s, it let through 24%, 34% and 53% of the three kinds of scan, since many are slower than that.
Spoofed innocents lost 36% of their traffic. A lower rate would have been a block.

The second passes 3 first tries a minute, and 10 repeats a second. Scans fell to 6%, 9% and 8%, and that loss to 19%. The two runs differ in size too, so this is no clean comparison.
An attacker who sends everything twice gets 41% of the mean attack through and 9.9% of all flows, so the benchmark shows that column.

| real nftables 1.0.6, in a namespace, for 10 s | passed |
|---|---|
| single SYNs, 2 a second | 3 of 20 |
| single SYNs, 200 a second, from one address to one port | 120 of 2,000 |
| a real client in that same /24 meanwhile | 8 connections of 8, each within 1.0 s |
| datagrams to 200 hosts | 3 |
| 10,000 datagrams to one host | 1,099 |

The 120 were a surprise. The likely cause is that the kernel reuses source ports, and a reused one looks like a repeat. The model leaves that out, so for a flood from one address the truth lies between its two columns.

**What failed.** Each length of prefix first had meters of its own. At 29 lengths `nft` said "Message too long" in a user namespace, and one allowed address cuts a /48 into 80.
All lengths now go to one chain, which meters each /24 or /48.

## Keeping a limit from becoming a block

A ledger names prefixes and not states, and a restart takes all of it for blocks. So a device that can limit gets a second enforcer, with its own ledger and table.
The two run on separate threads, so a few packets may pass as a limit turns into a block.

Bouncers are the weak spot. Some ban when they have no captcha provider, and the protocol does not say who can do what. Sending none by default would leave most users without limits, and sending all would block.
The node goes by the product's name. That list is a cautious guess, and no such bouncer was run.

## The early tier

A count for each site in the evidence store would add work to every verdict. So the tier takes only watched prefixes, and tallies them in turns, 40,000 verdicts a tick at most. Its cost and delay at 3,000 seats were not measured.
A site's share is of its seats, not of its present weight, or a site of discredited liars would still count.
Four liars had all 44 of their victims blocked through it. That is why it is off.

## The benchmark

With two seats at each site and attacks of up to 470 flows a second, a simulated minute took over 160 s of CPU. So it has 45 seats, and attacks stop at 100 flows a second.
One sensor to a site flatters pooled blocks: at 3,000 seats an attack that one sensor of each site sees is never a quorum, and is a watch only from 30 seats' worth.
**So at that size "a few sites" must mean about 43 sensors for a scan.**
