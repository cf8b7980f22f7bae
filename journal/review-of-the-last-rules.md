# A review of the last rules

*Status: a check. Subject: the whole design.*

Many rules were added within an hour, each for one failing seed or run. A model that wrote none of them read every change to the core since 95dbc3a7, and those to the node's network, API and store, and tried to break a promise with each.
The renames in the node's `config` and `enforce` were not read. All tests ran on simulated time, with one seed each. A flood is modelled as frames that always wait; whether a real peer can keep that up was not tried.

## Three ways to certify a block on lost weights

Of 11 seats, 3 are a quorum and 5 a certificate. Two liars have lost their weight, and accuse a prefix together with one honest seat. Each case is in `StaleWeightsTest`, and failed first.

| how | result | cure |
|---|---|---|
| Three honest nodes are wiped, and get the history 12 s late. Lacking the debts they show the block, stand by it when the debts come, and endorse it with the liars | all 11 block | Only a node that has been fresh since its start stands by a shown block |
| The same with one honest node | it shows a false `stale` block | A block stays `local` while over f seats name a claim 10 s newer than any held |
| Four are wiped and start in a cut with the liars, whose weight went by debts, or by a fork | all 11 block after the heal | the first |
| The forkers bridge that cut, and pass on all but the proofs of their forks | the intact five block too | A heartbeat counts the known forkers, and is not met by a node that knows fewer |

The rule "any node stands by a block that it has shown" came with an argument: so many seats can miss a fall only if the liars could have withheld it anyway. That holds for seats that *miss* a fall, and not for seats that *forget* one.
The last row needs no standing by: being in touch covered claims, pages and rosters, but not forks.

**The first cure was wrong.** It dropped a shown block if a debt that came later had been claimed over 2 s before the find. That passed the cases with debts, and failed with a fork, which has no date.
Taking the rule out was the other option. It would let one liar lift a bare majority's block by forking its vote, which takes fewer faults than any row above.

**A count can be met with other forks.** Liars can hide one proof by showing another seat's, which the rest have not seen. That seat then weighs nothing there, so they gain only if it had already sunk. Not tested. Naming the forkers would be exact, at up to a bit a seat in each heartbeat.

## A node that is behind

| how | result | cure |
|---|---|---|
| A node gets its news by pulls over one bridge. One liar floods it, and relays unsigned heartbeats with old stamps, each 1 ms later. Those are dropped unchecked, but counted as the relay's progress | pages were not heard in 10 s; with the flood alone they were | Only an author, or a seat of the node's cell, shows progress (`SlowNodeTest`) |
| 9 of 16 seats run, three answer no read, and the reader is flooded. With fewer than W heartbeats it is behind for good, and a search never asked a second holder | reads failed; without the flood all 8 succeeded | A search's waits count gossip's rounds (`ReadTest`) |

## Open

- **never-fresh** is the price of the first cure. A node that has not been fresh cannot tell a change of weights that is news from one that it had lost. It was then cured: such a node also stands by if its history at the start reached the certified time beside its key. A key that has never held a certificate still does not.
- **slow-relay.** Four liars of 80 seats, all in one node's cell, flood it and relay at half speed. It takes their delay for its own, and does not pull: a page is overdue only if it trails W heartbeats, and the liars set those.
  The same attack failed at 40 seats, where cells are smaller. A node would have to tell its own lateness by something that its cell cannot delay.

## Suspected, from reading only

- A late error belongs to the hour of the seat's earliest verdict on that prefix, and a wrong verdict needs no proof that it is in the log. So a liar can sign backdated pages that spread a burst over a day, where prompt right verdicts make it good. Weak true verdicts, posted early, do the same. It still needs 16 right ones for each lie.
- With fewer than W seats on time, a flooded node scores nothing and starts no poll for upkeep. So it may never say `repaired`.
- A partner that offers an item with a future stamp holds up a sweep of a node that is behind, since that item is never overdue.
- While a node is behind, a pull has 64 items, and those far down a long offer can expire unasked. The refill finds such pages only if something names their log's head.
- Inherited quorums are in memory, and the first new certificate replaces the old ones on the disk. A second power loss of all before they are all certified again would lose the rest. Debts are not inherited at all.
- A node that takes its time after the keepers' sleep skips the rounds of agreement, so liars may give such nodes different times within the range of the honest clocks.

## Read, with nothing found

- **Skipped items.** A node skips only while it is out of touch, and is whole only after a later sweep. A log's reach goes by the pages heard, so a skipped page leaves a gap.
- **Counts of right verdicts.** They only rise, and up to an endorser's own count. An invented period is never new, so it is not kept. Restating is due twice in a history.
- **Pages kept until final** stay within the cache's 64 MiB.
- **Inherited quorums** are cleared in the tick in which a misled node turns whole, before it can endorse.
- **Recovery** has only the corner that `docs/limits.md` states. **A read past an archived head** ends only once a later page is proved.
- **Reads from memory** changed only in when they begin. **Backpressure** admits the usual rate whatever liars do to its signals.
