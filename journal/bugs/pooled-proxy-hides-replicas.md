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

The first plan was to demand that of every key. Each way of doing so serves some documented setup worse, so the undeclared case stayed open, and the node went on guessing. It was then closed:

| option for a key that declares nothing | result |
|---|---|
| Refuse it | Stops every lone firewall bouncer at an upgrade, though those are served rightly |
| Trust only a bouncer whose start was seen | Replicas that start together get a new connection each, and the proxy then shrinks its pool to one |
| Hold one poll, to see whether another comes | Delays blocks by a slow replica's whole round |
| **Two minutes of bans and lifts in every answer** | Chosen: it costs time, and never a ban. `lone_keys` brings back the rationed repeats |
| Two minutes of renewals' deletions too | Leaks [21% of packets](proxied-renewals-leak.md) at a lone bouncer in `nftables` mode |
| **One deletion, and the addition again when each earlier lease ends** | Chosen: a hidden replica lacks the ban until its next poll, once in a lease. [That is a limit](../../docs/limits.md#at-the-firewall), since the two cases look the same and each answer lets the other's packets pass |

**Cost.** A slow bouncer that is not in `lone_keys` again has [its old delay](bouncer-repeats-delay-blocks.md) after a large burst, though not at reminders. It was not timed again.
