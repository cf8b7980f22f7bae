# nodejs-bouncer-lapses: only one bouncer was known to skip renewals

**Found by** a model that wrote none of the code, with the real Node.js bouncer.

**How it showed.** That bouncer skips a decision that it holds. So a ban ran out while its prefix was blocked, until the next renewal, and the status was clean.

**Cause.** A ban was told again at the end of an earlier lease only to the firewall bouncer in nftables mode.

**Fix.** Every bouncer is told so, but for the firewall and custom bouncers, for which repeats are dear. A deletion before the renewal would not do: this bouncer adds first, and then deletes.

**What is left.** Such a bouncer lacks the ban until its next poll. The node does not know when the leases of its last run end, so once after a restart the ban lapses until the next renewal. Leases that end at times fixed by the prefix and the wall clock would cure that, and were not tried.

**Tried, and failed:** another `origin` for each lease. The real bouncer, 0.2.0, then takes the renewal and has no gap. But it handles an answer's deletions at the same time, and they overwrite each other. Of three that were deleted together one stayed, so a lifted partner would stay banned.

**Cost.** A block that lasts longer than a lease is repeated twice as much. The node keeps a record of each lease for as long as it runs.

**Test.** `BouncersTest.aBouncerThatSkipsRenewalsGetsALapsedBanAtItsNextPoll`. `aRenewalIsNotRepeatedForSoLong` counted four answers, and now names the times of eight.
