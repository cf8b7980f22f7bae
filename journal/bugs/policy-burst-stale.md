# A stolen policy key made nodes stale

**Found by** the model that wrote the policy, by reasoning. A later test showed it.

**How it showed.** A seat with a stolen on-call key gave each node in turn a change, 200 ms apart, on links of 400 ms. After 63 changes nodes were `stale`.

**Cause.** A node knew that it held a seat's policy only if it had had the same digest. While changes cross, each node passes through digests of its own, though all have every change within two seconds.

**Fix.** Heartbeats list the last gains, by eight bytes of their ids. A node that held all of a seat's policy, and has those, still does. To hide a change so, a thief would have to match 64 bits of another's id within seconds.

| option, none built | why not |
|---|---|
| Take one change from each peer while digests differ | f seats get round it |
| Let changes enter the digest at common times | The thief aims at those times |
| Leave on-call changes out of freshness | A fresh node could lack a confirmed allow |

**Test.** `PolicyTest.aThiefsBurstOverSlowLinksMakesNobodyStale`, which failed before. The next two guard the new rule.
A first version also let a node turn fresh so, without an allow that it knew it lacked. `PolicySpreadTest` caught that.

**Cost.** 14 bytes in each heartbeat for each change of the last 10 s, and 1.8 kB at most. Several stolen keys can overflow the list, but they can change the policy anyway.
