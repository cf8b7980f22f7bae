# FlowSpec, several neighbours, and categories

*Status: rejected. Subject: enforcers.*

Not in the product: no rule was ever shown to drop a packet. The code is in `9e85bbb9`, and the next commit takes it out.

## The problem

In a pilot, a `limit` did nothing under BIRD, which got only blackholes. The session had one address, no password and fixed communities. A port scan and a flood looked the same in every list.

## Options for BGP

Only the chosen designs were built. The others were rejected by argument, and have no numbers.

| question | rejected | why | chosen |
|---|---|---|---|
| Limits | A second enforcer, as under nftables | Two sessions to each router, and a narrow limit would beat a wide block | One enforcer. Each rule takes the strongest state around it |
| A limit after a restart | Announce all of the node's own entries as blocks, or all as limits | The first drops innocents, the second frees attackers | The ledger's mark for a router's route, which FlowSpec has no other use for |
| Several neighbours | One enforcer with several sessions | A dead one holds the others up for 10 s at each retry | An enforcer each, at the price of a copy of the entries |
| The password | System calls of our own | Java's sockets cannot sign, and Netty's can | Netty's epoll socket |
| A new category | An event | Each verdict would need a tally | Routes take turns, 5,000 a second |

## Options for a category

The evidence keeps no category, and neither does a claim.

| option | cost among 3,000 | why not |
|---|---|---|
| Certify it | A field in each finding, and three bits in each of 300 million verdicts | It changes both formats. Honest seats also differ on it, so it would split quorums |
| Count every verdict in a table | About 70 times the chosen one, by its count of seats | Most of a node's budget |
| Read the accusers' pages at each block, as `why` does | Millions of reads in a burst | Too slow for an event |
| The first or last category heard | None | One liar decides |
| **Count 42 seats, drawn in secret by site** | 0.006 to 0.009 core, and 48 MiB at most | Chosen. Each seat has three bits in a row, so it counts once |

The cost is of a loop that played 12 minutes of 3,000 seats' pages, with 2 million prefixes drawn evenly, on a crowded machine. It was not measured in the rig. A lookup, which each event of a block makes, took 0.4 to 0.5 µs.
The first table had 16 whole rows in a bucket, and took 0.005 to 0.011 core. To put the heads of 8 in one cache line gained nothing that the noise let one see.

## What went wrong

- A test expected "connection refused" from a dead neighbour with a password. The kernel drops the unsigned reset, so that is a timeout.
- The speaker used to send both families, whatever the neighbour had offered. BIRD ignores that, but a router may end the session.

## Not shown

BIRD and GoBGP only hold and pass on FlowSpec rules, so no packet was dropped or limited by one. No hardware router and no FRR was tried, and nothing with over 2,000 rules.
Categories are not saved, so a restart loses those of blocks that nobody accuses again.
