# bouncer-without-leases: lifts were forgotten after a lease

**Found by** a model that wrote none of the code, reading the sources of bouncers.

**How it showed.** A client that lets no ban run out was cut off for a lease and 2 minutes. It never heard of an allow, and the status was clean.

**Cause.** `BanLog` took an old lift for needless, since the ban would have run out.

**Fix.** A lift stays until every bouncer that has polled in this run has heard it, while there are at most 100,000. Others are not told of it again. A bouncer that comes back after more is named in the status until it restarts.

**Cost.** Up to 100,000 lifts stay in memory for a bouncer that never returns. They do not outlast a restart of the node, and a replica that is hidden behind a proxy is not waited for.

**Still open,** as bouncer-keeps-lifted-bans. A hidden replica's polls are the same bytes as its sibling's. To outlast a restart, the ledger would have to keep the lifts for every bouncer that it has ever seen, and each start tells all that it keeps to all. One bouncer that is gone for good would then cost the others 100,000 deletions at every start. This was reasoned, and not built.

**Test.** `BouncersTest.aLiftWaitsForABouncerThatIsAwayForLongerThanALease`, and `oneThatHasMissedMoreLiftsThanAreKeptIsNamedUntilItRestarts`.
