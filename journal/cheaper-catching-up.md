# Sums in sweeps, and a refill that goes by the chain

*Status: stands. Subject: gossip.*

## Sums

Among 3,000 seats, twelve partners each listed every item: 298 kB/s, for 0.6 items a second that were pulled.

A sweep now has salted sums of the items that are 0.25 to 1 s old, by tick and group of reporters. A partner offers nothing whose sum is its own. `SpreadTrial`, 100 seats, one seed:

| | sweeps and offers, kbit/s | spread: median / worst, ms |
|---|--:|--:|
| lists, no liar | 280 | |
| sums, no liar | 59 | |
| lists, 19 liars who relay nothing | 311 | 767 / 1,061 |
| sums, those liars | 284 | 802 / 1,113 |

So liars can take the gain away, and no more than that. The CPU was not measured: both sides still go through the last second's items for each question.

| rejected, by reasoning | why |
|---|---|
| Sums that are kept up as items come | They can have no fresh salt, so a liar could make a hidden page cancel out |
| Sums by the time of arrival | No two nodes have the same |
| Sweeping quiet partners once a second | It would cut an idle node's messages by half, but every watermark would trail further, and [500 ms](sweeps.md#options) already costs 0.3 s of the 2 |

**The number of messages is as before.** To push the sums, and ask only where they differ, would halve it. That needs another proof that a node can send, and another measure of round trips.

One more random draw made a healthy node's sweep trail by a whole second. A partner that had just chosen the node held up sweeps that had begun without it. It no longer counts until it is asked.

## The chain

A page's header names the hash of the one before, so a refill that goes down a log needs no signature check. But **the chain does not cover the signature.** A liar could serve a true page with a spoilt one. The node would tally a page that it cannot pass on, and would be penalized for trying.

So the chain proves only a page that is final, of a log that the node does not hold. Others can serve that. It is spooled without a tag, which makes any later read check its signature. It is not cached or offered.
Among 3,000 seats that is about three quarters of a refill, and in a mesh of 16 or fewer none of it.

The refill already asked the node's own cell first, and that is unchanged. The gain was not measured on a real node. In the rig at 1,000 seats a refilled page took about 22 µs of the core's thread, and its signature 47 µs more.

`OvertakenNodeTest`'s open case then passed, in 18 s, and its mark came off. After unrelated changes it took 39 s, so the mark is back. Its counters show where to look: for 30 s the slow node pulls twice as many pages as it takes from the relay, which then brings them again. The refill itself takes 8 s.

## One scheduler for requests: not built

Of the loops that ask and retry, `TimePoll`, `GuestPlaces`, `MarkPolls` and `Recovery` count a quorum, and ask everyone. `Refill`, `PageSearches`, `ClaimFetcher` and `SearchRounds` need one good answer, and each has its own defence against a holder that drags on.
By reading, what they share is a nonce and a deadline, about 20 lines each. Only the order was built: the history goes before the refill and before repair.
A deletion is more likely in the refill's waits for missing pages, since the covered time now guards freshness.
