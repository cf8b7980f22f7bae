# A proxy that shares one connection hid replicas

**Found by** a model that wrote none of the code, testing the fixes of the bouncers.

**How it showed.** Six bouncers behind a proxy with one upstream connection and no header held between 199 and 1,000 of 1,000 bans.

**Cause.** Two polls in a row on one connection were taken as proof of a lone bouncer, whose repeats are rationed.

**Fix.** A new process cannot use an old connection. So a start on a used one proves a proxy, and that client's connections then count for nothing.

The node keeps that, and the count of starts, beside its key. A limit remains where it has never seen a replica start. Their requests are then the same bytes, at the same times, as those of one bouncer that polls six times as often. That one [must not get a burst again at once](bouncer-repeats-delay-blocks.md), and they must. Two ways out were weighed and not built. A `Host` header with another port also marks every container with a mapped port. A late poll after a long answer shows a lone bouncer only after it has had the burst twice.

**Test.** `DeviceDriftTest.replicasThatStartOnOneConnectionOfAProxyEachGetABurst`.

**Cost.** A lone bouncer that restarts behind such a proxy gets the repeats of replicas.

## unseen-replicas

What no request shows, the config can now say: with a key in `shared_keys`, no poll is taken for another's, and every answer has two minutes of changes. `DeviceDriftTest.replicasOfASharedKeyEachGetABurstThoughNoneWasSeenToStart` has the old case.

The plan was to demand that of every key, and to delete the counting of starts and the rhythm of polls. Each way of doing so serves some documented setup worse. Taking keys as shared gives a lone firewall bouncer each burst for two minutes, and leaks [21% of packets](proxied-renewals-leak.md) at renewals. Taking them as lone makes replicas that work today miss bans in silence. Refusing every undeclared key stops all firewall bouncers at an upgrade. So the evidence stays, and the undeclared case is [a limit](../../docs/limits.md#at-the-firewall).
