# Why, after a change of roster

*Status: stands. Subject: operating.*

## The problem

Three of seven seats blocked a prefix at 0.7 each, which is 30%. Then an accuser got a new key, two seats were added, and the threshold went to 45%.
`why --at` said "support then 15.6%": two keys of nine seats. `why` set that against 45%. The proof failed against today's roster, and no command could get the old one.
A model that tried the product as a new user found it. `FormerRostersTest` showed 23.3% after one retirement, and a threshold of 25% for a block that was made at 21%.

There were two causes. Every verdict was divided by today's seats, with a retired key at 0. And earlier rules were tried only if today's showed no quorum.

## Where the old roster comes from

| option | outcome |
|---|---|
| Work it out from today's roster | Not possible. A row says when its seat began to count, but not when its key was retired, and settings have no dates |
| Save the tally with each block | Exact, credibility included. But a node that takes a certificate may never have had the tally, and 400,000 blocks would each pay for a question that is seldom asked. Not built |
| Ask other nodes | A new message, whose dates liars could choose. Not built |
| **Note each roster in force, with the times at which the node was fresh under it** | Chosen. One signed roster for each change, 48 at most, and a small write each minute |

The write each minute bounds what a crash leaves unknown. Without it, a node that was down during a change could not tell when the old roster had last been in force.
Where the record has a gap, the answer names the accusers and states no support. A mesh on its first roster needs no record.

A change within a quorum's life gives several rosters that may have made the block. Each gets its own tally, of the verdicts up to its end, and the oldest with a quorum is shown.

Credibility is still today's, and the manual says so. It moves with every outcome, so a record of it would be far larger.

## The proof

The proof carries the old signed roster. The first plan was to accept that by default. But then a liar chooses the roster: the three seats of version 1, or one in which keys that were stolen and retired over the years make a quorum, with pages dated back.
So `verify` goes by the roster that it is given, and its error names `--former-roster`. With that option it says what the reader is trusting.

## What is left

- A node that has not been restarted for a new threshold states its own, since that is what it tallied by.
- Nothing is on record from before the upgrade that added this. A mesh that was past its first roster then gets "no record" for its older blocks.
