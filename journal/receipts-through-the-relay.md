# Receipts through the relay

*Status: stands. Subject: logs.*

**The problem.** At 3,000 seats an author sent each page to 677 holders, and took its receipts over a link to nearly every seat. To bear that, pages were 1.3 s apart. Yet every seat heard every page anyway.

**The result.** [The route](../docs/protocol/route.md) meets the goal for links, and misses the one for time: a post takes 1.2 s at p99, and not 1 s.

| `bench rig --nodes 3000 --traffic steady`, 60 s after 60, a quiet machine, one run each | links | p50 and p99 to acknowledge, ms |
|---|--:|--:|
| the goal | 200 | p99 1,000 |
| `6514bbb5` | 175 | 730, 1,211 |
| the same with `--drop-receipts 20 --restart-at 30` | 183 | p99 2,348 |

Pages were 650 ms apart in these runs, which is most of that time. The rest is up to 110 ms for the bundle, 200 for a seat's next sync, 55 for the relay's next message, and two hops. The last three were not tuned.
The 2,050 links from before are an estimate. No run at 3,000 seats was made of the commit before.

## Each step

The rig's runs here shared four cores of a busy machine with the node, one run each. Their counts hold, and their times say little.

| step | measured | before | after |
|---|---|--:|--:|
| Tags in place of signatures, on detours only | Nothing. No frame took a detour in a healthy mesh | | |
| Routed receipts, polls and probes (`7f341152`); rig at 1,000, `19ec84f1` against `5deba7f3` | links | 999 | 110 |
| | `STORE` in, a second and Mbit/s | 355, 5.9 | 42, 0.8 |
| | frames with receipts in, a second and Mbit/s | 1,346, 0.5 | 518, 1.0 |
| | TCP segments out, a second | 4,208 | 1,581 |
| | p50 and p99 to acknowledge, ms | 565, 983 | 695, 1,117 |
| Idle links close early, and a start dials no stand-ins (`5d6d8125`); rig at 3,000 with a restart, short of CPU | links | 276, 245 | 203 |
| A refill's dials are spread out; the same rig, until the evidence is whole | links | 237 | 190 |
| An unlinked witness is left at the first timeout (`5deba7f3`); 40 simulated seats, two fifths just cut away, 12 seeds | the slowest of 24 posts, s | 2.7 to 3.3 | 1.3 to 2.4 |

Receipts, polls and probes landed as one step, since any one of them alone keeps a link to every seat open.

**The cost.** Up to 1,500 seats the page gap was not the limit, so there a post now takes about 130 ms longer: a holder waits for the bundle, and its receipt for the relay. Run keys add 34 bytes to each heartbeat, by arithmetic 1.3 Mbit/s at 3,000 seats. A page also takes more receipts, about 2,670 and not 1,800, since the holders' no longer come first. A start agrees on 3,000 secrets on the core's thread.

## What differs from the first design

| the design | what was built | why |
|---|---|---|
| Every receipt has a tag | Only those that pass a relay | A link proves its sender, so up to 16 seats nothing changes |
| Receipts are a message of their own | One envelope for any question or answer | Handlers stay as they were. Equal frames are written once, so a receipt takes about 13 bytes to its author, but 60 within the cell |
| A receipt returns through whoever relayed the page | Through the witness, or the way of the author's last tagged question | By reasoning: any cellmate could relay the page too, and so multiply the receipts |
| Repeats go through twice as many of the cell's public line each time | Through one more seat, drawn in private | By reasoning: liars choose their seats, so they can be the first 15 of each line, and each relay takes a link |
| Polls have a nonce in the tag | A rising stamp | One rule also stops a relay from repeating a question at its asker's expense |

## What failed

- **Replacing a relay at the timeout.** Seats are also silent because they have just died, and then the stand-in is as likely dead as the relay was alive. Authors turned from working relays to dead ones. A stand-in is now on trial until it brings an answer.
- **Blaming a relay for questions that were never sent.** A node that has just started knows no run keys, so it replaced every relay. A seat now counts as silent only if its key was known when it was asked.
- **Relayed probes of the time, four times a second.** They lacked the direct probes' wait for an answer, and take four messages for two. Among 40 simulated seats that were short of CPU, a restart of all was not fresh after 24 s. It now is after 8, and was after 6 without relays.
- **Relaying in cells of two.** Each message then carries one receipt, so it only doubles them, and 20 seats that were short of CPU refused 1% of posts. Links that gossip has anyway, in either direction, now carry frames without a relay.
- **Only heads by a detour.** The seats then wait for a sweep to bring the page. Behind one neighbour on links of 200 ms, the median post took 2.9 s in simulation and 3.1 s on real nodes, where up to 14% got a 503 once the cores were full. Small pages now go whole, which takes 1.2 s in simulation.
- **Using any link that is up** was ruled out by reasoning: each former partner of a sweep would then stay linked for good.
- **Asking linked keepers before unlinked witnesses** for proofs saved no dial in the rig. Keepers also lack the requests' keys.
- **The guess that this would shrink `core`.** `replication` lost the detours, the markers and the standing questions, but `route` has about 950 lines.

## Not done

- The polls for guests' places and for lost pages, repair and `why --at` still dial. Their links close after 2 s, but can exceed 200 meanwhile.
- The rig's simulated authors never have a stand-in, and their seats give no receipts for final heads. So the second path, and a mesh in which all authors ask by name at once, are shown only up to 181 simulated seats and for one author among 3,000.
- A node that reads its frames over 10 s late drops every tagged one.
- A restart of all 3,000 was not run.
