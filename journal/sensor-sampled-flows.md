# Flows that are sampled, have no flags, or show one direction

*Status: stands. Subject: sensors.*

## The problem

The sensor took each record for a whole connection, and a missing answer for a refusal. At 1:1,000 a busy /24's lone SYNs were a scan, and at
1:10,000 one packet was a flood. Every site makes the same mistake, so it reaches a quorum.

`bench carrier-day` was written to count such mistakes. The sensor of `33831a28`, on two hours of it (seed 1):

| blocked | tap | one-sided | NetFlow | no flags | 1:1,000 | 1:10,000 |
|---|---|---|---|---|---|---|
| of 439 benign prefixes | 89 | 300 | 21 | 3 | 5 | 82 |
| of 18 attackers | 18 | 15 | 12 | 0 | 3 | 9 |

So even a perfect tap was wrong. Today's figures are in [the manual](../docs/sensor.md#measured).

## The options

These were compared by reasoning, and only the last was built.

| option | what goes wrong |
|---|---|
| only `--sampling N` | the default stays wrong |
| recognise a mode for the log, and switch detectors | one nfdump file mixes routers, and an ACK flood flips the mode and empties the evidence |
| **mark each flow, and weigh a prefix's failures against its successes** | a scanner can hide by making connections |

With the last, a sample that is mistaken for a whole flow still does no harm: its sender's other packets count for it, though at 1 and not 8.
The 8 comes from the worst honest client, a half-open health check, of whose packets half are SYNs: 20 SYNs with at most 2 others has a chance of 6 in 100,000.

TCP needs no mode for a one-sided tap, since the source's own ACK shows that it was answered. UDP does. There we trust silence only after seeing
answers, and otherwise count only patterns that no client has.

## What the generated day found

| run | wrong | change |
|---|---|---|
| 5 hours | a monitor with 12 of 200 hosts down was blocked in all four unsampled views | a hang-up counts as 4 successes; and an address's successes from before its first failure are remembered |
| 5 hours | 1 and 2 of 11 peer-to-peer clients were accused in NetFlow, and a flood's victim was blocked with no flags | scattered tries count only at listed service ports, and not at all up to 10,000 |
| 24 hours | one larger victim was still blocked with no flags: its SYN-ACKs have a SYN's size | its packets to ports above its own count as successes |

The first two changes were made together, so their gains were not measured apart. All three runs were seed 1; the manual's table is seed 2, which
no rule was tuned on. The traffic and the rules have one author, so the day shows only that the mistakes we thought of are gone.

**Wrong guesses.** Exempting ident's port outright made a scan of ports 100 to 119 count as 19. It now counts once. And the first baseline showed the old sensor
finding nothing in NetFlow, only because the generator wrote `tcp` in lower case; the table above is the rerun.

**Not tried:** finding password guessing among samples. A few packets to port 22 do not tell a guess from work.
