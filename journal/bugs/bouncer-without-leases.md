# bouncer-without-leases: lifts were forgotten after a lease

**Found by** a model that wrote none of the code, reading the sources of bouncers.

**How it showed.** A client that lets no ban run out was cut off for a lease and 2 minutes. It never heard of an allow, and the status was clean.

**Cause.** `BanLog` took an old lift for needless, since the ban would have run out.

**Fix.** A lift stays until every bouncer that has polled in this run has heard it, while there are at most 100,000. Others are not told of it again. A bouncer that comes back after more is named in the status until it restarts.

**Cost.** Up to 100,000 lifts stay in memory for a bouncer that never returns. They do not outlast a restart of the node, and a replica that is hidden behind a proxy is not waited for.

**Test.** `BouncersTest.aLiftWaitsForABouncerThatIsAwayForLongerThanALease`, and `oneThatHasMissedMoreLiftsThanAreKeptIsNamedUntilItRestarts`.
