# The policy, tried by someone who did not write it

*Status: a check. Subject: policy.*

## What was run

Seven real nodes of the third core, from a checkout, by `docs/policy.md`. Each case ran once, on cores that were far too busy to time anything.

| case | result |
|---|---|
| The on-call key frees a /26 of a blocked /24, with one node down and one wiped | Both answered 503 and then `allowed`, polled every 20 ms |
| A deny, with one node paused and one cut off by nftables | Both were `stale` until they had it |
| An allow at the node that is cut off | Exit 1, "not durable yet". It spread when the cut healed |
| A draft with one signature, with the on-call key as its second, or edited | Refused, with the reason. One saved with a BOM and CRLF could be signed |
| A deny and a 25 s allow of one prefix, at two nodes at once | `allowed` at all, then `denied` at all |
| Replay after a removal, and after the expiry | Refused |
| The on-call key denies, removes another's entry, allows a /15, or allows for 25 h | Refused |
| Bad prefixes, durations and JSON bodies | Refused. The messages for cut-off and deeply nested JSON quote the parser's internals |
| Notes with quotes, markup, format strings, Japanese or a leading `@` | Kept as typed. Escapes and newlines are refused |
| A deny through the bouncer API, and an allow over it | Banned, then not banned, when asked by address |

Not run: the installed package, a real bouncer, the nftables enforcer, sensors, the cap of 32, and a change of keys on real nodes beyond `PolicyIT`.

## Fixed

The first four were guessed from the source and then shown.

| found | cause | now |
|---|---|---|
| `policy renew` blocked a customer whom the on-call key had freed | A renewal replaced all that its prefix had | It replaces up to the entry that it renews |
| After a key's removal, one node lacked an entry that the rest held, and did not pull it | A change's id leaves out its signatures, and anyone with a key can add one. The node with that copy dropped it, and took its peers' digest for one that it had outgrown | A node that voids a change forgets its earlier digests |
| A deny of the seats' own /24 was taken, and reached the bouncer API. Firewalls would then drop the links that a removal needs | No check | The command refuses it. Nodes do not, and host names are not resolved |
| A deny for an hour ended a partner's allow for good, in silence | That is the rule for one prefix, but the page leads with "an allow wins" | The command warns once it is published. A co-signer still does not see what a draft replaces |
| A note could hold U+2028, or reverse the text that a signer reads | Only controls were refused | Refused |

## Left open

**policy-wiped.** "The rest and the liars are under W" forgets wiped seats. Of 11, seven acknowledge a change: two liars, one that is then wiped, and four that go down.
The other four, the liars and the wiped seat are seven, and it is `fresh` without the change. A seat would have to note beside its key that it had a policy, and name none until it has pulled one.

**policy-stream.** A node counts a heartbeat only if it has had exactly that digest. While changes cross, each node passes through digests of its own. No stolen key is needed.
On 11 simulated nodes with 100 ms links, 20 s of denies at each node in turn made nobody stale at 1, 2, 4 or 10 a second, and did at 50. Send a long list as one request, to one node.

**Both have since been mended.** A note beside the key would have needed a way out for when all are wiped, and another for when some of those are dead too. So the whole policy is kept there, with a copy among the data, and no rule is added.
The cost is that each change rewrites it whole. For the stream, a node holds its clients' changes back once digests have not met for 4 s. The same test then passes at 50 a second.

By reading only: `roster publish` says to repeat the entries that it names. A repeated on-call allow does not replace the old one, so it is named again until it is removed first.
