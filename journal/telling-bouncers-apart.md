# Telling bouncers apart

*Status: stands. Subject: enforcers.*

**The problem.** Two bugs pulled apart. [Replicas](bugs/bouncer-replicas-miss-bans.md) needed more repeats, and [a slow bouncer](bugs/bouncer-repeats-delay-blocks.md) needed fewer.
By key, address, product and timing, one bouncer that is busy for 20 s looks like three replicas that poll once a minute.

| option | |
|---|---|
| a rate for all repeats | passes both first cases at 100 a second, but replicas would miss any larger burst; not built |
| a key for each replica | the node could not notice a shared one; not built |
| a position for each connection | a bouncer that reconnects at each poll would get everything each time; not built |
| **one position, with connections as evidence** | chosen |

The node used to close a bouncer's connection after each answer, and now keeps it. A second poll on a connection acknowledges the first answer.
Two in a row show a lone bouncer, and a return to an older connection shows replicas. Without evidence, as behind a proxy, the node assumes replicas and repeats everything for 125 s.
An acknowledgement only slows the repeats down, since a proxy that does not name itself could have swallowed the answer.

**A wrong guess** was that the firewall bouncer would keep any connection that it may. It dropped every second one while answers were long, since it stops reading at the closing brace. That brace now comes in a chunk of its own, with the end of the body.

## Renewals in nftables mode

| option | an attacker passes |
|---|---|
| a duration up to the block's end | once the block is renewed; and bans would outlive a dead node's lease |
| send the ban again as it runs out | for up to one poll, 10 s by default, in each lease |
| **delete and add in one answer** | between the bouncer's two commits |

The bouncer reads its whole set for every 200 changes, so that gap grows with the answer. Renewals are therefore spread: 20 a second, or as many as finish in a sixth of the lease. The gap was not measured with a full set.
