# old-blocks-given-up

**Found by** a model that wrote none of the code, testing the newest fixes.

**How it showed.** All 7 seats got new keys, and five were wiped. The mesh was rightly `stale`. After a pause of one holder, or a rolling restart of the five, all were `fresh` without the block.

**Cause.** By reading, two gaps in the cure of upgrade-losses. A holder that is silent for 10 s passes for one that has given up. And each start works out anew whether the node is blank, which one certified claim denies.

**Fix.** None: it is open. To try: remember a seat's flag until it withdraws it, and save that a node is blank.

**Test.** `lab/cases/leads/old-blocks-given-up.py`. It has no quick test.

**Cost.** None.
