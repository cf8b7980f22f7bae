# One seat's confirmations made every node run out of memory

**Found by** a model that wrote none of the code, testing captured seats on real nodes.

**How it showed.** One seat of six accused new addresses and confirmed them `benign`, within its quota. With the default roster and 1 GiB, the others exited after 14 minutes. With 512 MiB they exited again at each start.

**Cause.** The table of confirmations had 512 MiB whatever the heap, and counted 424 bytes for a prefix that took about 870. `Opinions` kept its claims for 25 minutes at no charge, so a second filling added to the first. A prefix that had expired also stayed in the queues for minutes, so backdated confirmations could pile up there.

**Fix.** `EvidenceBudget.confirmationBytes` is a fifth of the evidence's memory. Half is for the table, and half for scores. `ConfirmationRoom` cuts half of each into equal shares, and leaves the rest common. Every byte is charged to a seat that has confirmed the prefix:

| what | who pays | without room |
|---|---|---|
| a confirmation | its seat | it is not scored |
| a prefix in the table | the first to confirm it, and once that confirmation expires, the confirmer that has taken least | it is dropped |
| the claims that single seats judged | the confirmer that has taken least | they stay as they were |
| what a quorum judged | the same | a new prefix waits |

A start goes through the same table, so it fits too.

**The same mistake elsewhere.** `attack` confirmations and verdicts of confidence 0 are not filed as evidence, and so did not count toward the quota. Now every entry does.

**What it costs.** One seat of 7 can confirm 80,000 prefixes in 12 minutes on the defaults, where it could confirm 630,000. Liars can take the common room. What an honest seat had been acknowledged beyond its share may then go unscored, at a node that starts or hears it late. Liars' verdicts on a prefix that an honest seat confirms are charged to that seat, at 32 bytes each.

**Options that lost.**

- A fixed count for each seat, at the dearest price: a seat of 40 could not post one request of 5,000.
- To charge the quota some 30 entries for a confirmation: in a large mesh hundreds confirm one prefix, at 16 bytes each, and would be refused.
- To evict the seat that has taken most: liars could keep every node sweeping.

**Tests.** `ConfirmationFloodTest` adds up the live objects after three fillings and a start. `ConfirmationTableTest` has the shares, and `RoomForLiarsTest.entriesThatAreNotFiledSpendTheQuotaToo` the quota.
