# Replacing enrolment keys, and one word for all disks

*Status: stands. Subject: rosters.*

## The problem

The mesh's id is the hash of its charter, which lists the enrolment keys. So when a key holder left, the only remedy was a new mesh, without its logs and records.
And after a power failure each waiting node needed its own command, with its own full token.

## The handover

None of the rivals was built; they were dropped by argument.

| option | why not |
|---|---|
| A new charter that names the old | The id is in every signature, so every stored page and proof would need to say which charter it is under |
| A roster names the keys of the next | A node that was away, or a reader of a proof, needs every roster since. One of 3,000 seats is some hundreds of kB |
| **Every roster carries all handovers** | Kept. A handover is a few lines, and is checked from the charter alone |

The lines are settings, so no format changed. I first meant to leave the former keys' signatures out of what the roster's signers sign, so that a key that stays would sign once.
But a stolen former key could then add its signature, and make two valid rosters of one version, whose seats would never agree that they were ready. So there are two rounds, and the second also proves that someone holds the new keys.

A proof of a term carries its own roster, which replaced keys can still sign. It is now refused if it retires a seat that the newest roster has.

## The word for all disks

It is a change of the policy, so it needs no message. The danger is a word that outlives its occasion: a machine that is put back an hour later must not find it. So it counts only at a node that had started before it was drafted.
Tying it to the boot instead would have spared a second command after a restart, but a node does not know when its machine booted by the mesh's time.
