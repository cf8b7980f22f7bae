# A quick replica took the renewals of a slow one

**Found by** a model that wrote none of the code, testing the fixes of the allowlist and the bouncers.

**How it showed.** Two bouncers in `nftables` mode had one address behind a proxy, and the slower one's bans ran out. And a lone one that had restarted 40 times passed 2% of blocked packets (bouncer-restarts-add-up).

**Cause.** The fix of [proxied-renewals-leak](proxied-renewals-leak.md) took each start for a replica, and replicas to take turns.

**Fix.** After several starts, uneven gaps between polls bring back the repeats of 125 s. Even gaps count for eight replicas at most.

**Test.** `DeviceDriftTest.aSlowReplicaBesideAQuickOneGetsItsDeletionToo` and `aBouncerThatHasOftenRestartedIsNoCrowd`, and both cases.

**Cost.** Such replicas pass some packets for two minutes at each renewal. A proxy that names them apart, or a key for each, avoids that.
