# A signed policy for the fleet

*Status: partly replaced by [policy-renewals](policy-renewals.md). Subject: policy.*

## The problem

`allow add --fleet` called each node's API in turn. A node that was down came back `fresh` and went on blocking the customer.
And its file held every node's full token, so whoever had it could post a quorum's verdicts. A node with its own `threshold` differed from the rest and said nothing.

## Options

Only the chosen design was built. The others were rejected by argument, and have no numbers.

| question | rejected | why | chosen |
|---|---|---|---|
| What spreads? | One versioned document, like the roster | Two people both sign the next version, and one change is lost. A draft that waits for its second signature is outdated by any other change | A set of signed changes, merged by union |
| | A numbered log for each key | One key that is used at two nodes at once forks | |
| What does a change replace? | All that is older | Of two changes made at once, one is lost | Those of its prefix up to the newest time that its author saw. That is transitive, so only the last need be kept |
| | A list of ids | Once the middle of a chain is dropped, its start can be replayed | |
| What if a stolen key passes its cap? | Keep the first that came | Nodes differ for good | 65 changes void the key's day, and the digest then says only that. So a thief moves the digest 65 times for each day |
| | Keep the lowest by time or hash | The thief can always sign a lower one, so the digest never settles and all go stale | |
| Where does it bear on freshness? | With the claims and the roster that a heartbeat names | That also decides who endorses, so policy keys could hold up certificates | Only on the node's condition |
| What becomes of a removed key's changes? | They stay valid up to its removal | Former holders can backdate | The roster sets a floor under all changes, and `policy renew` signs the live ones again. That also clears out removals |
| | Only they are void | What the key removed can be replayed | |
| Do sensors confirm its partners as benign? | Yes, as for `--partners` | One key would make every seat confirm, which lifts blocks and sinks honest accusers | They only stop accusing them |
| When do new rules take effect? | At once | The life sizes the evidence store and the history | At a restart. Until then the node is not ready |

Clients get half the cap that peers do. Otherwise two honest changes that cross at the cap would void a night's work.

A change is acknowledged by W seats. The rest and the liars are then N − W + f, which is under W, so they cannot make anyone fresh without it.
A digest that a node has never had counts as silence, and silent liars are allowed for already.

## What failed

The first rule was that W heartbeats under 9.5 s old name a digest that the node has had. `PolicySpreadTest` cut a node off until it was stale, changed the policy, and healed the cut while withholding the change. The node turned fresh.
Watermarks lag heartbeats, so it had gone stale while heartbeats from before the cut still met the policy's rule, and new ones then met the watermarks' rule. Two sets of W were each recent enough, but not the same.
To turn fresh, the policy's heartbeats must now be as new as the watermarks, and from after the node's start.

Credibility was told of a block by the change of the prefix's state, which an allow hides. An allow at all nodes would have changed which verdicts are scored. It is now told by the pooled block itself. That was found by reading.

## Measured

Seven real nodes on loopback, on 12 cores that other builds kept busy. Five denies, each posted to another node, and then each node polled in turn:

| seconds | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| until all say `denied` | 0.45 | 0.25 | 0.32 | 0.29 | 0.26 |
| until the acknowledgement | 0.99 | 0.54 | 0.90 | 0.57 | 0.92 |

The acknowledgement waits for heartbeats, which are up to 750 ms apart.

## Not shown

Nothing was run above 11 seats, and the simulator draws no changes of policy.
A thief who fed 150 changes to six of seven nodes in turn, 20, 150 or 400 ms apart, made nobody stale. On slow links a better-timed burst might, for some seconds, until the key's days are void.
A seat that is wiped names the empty policy until it has pulled the mesh's, and so counts among those that lack a change.
