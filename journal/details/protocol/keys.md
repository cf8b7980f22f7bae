# Run keys, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/keys.md), [as they stood](README.md) at `eb5c5eb4`.

Every node checks every page and heartbeat, so their signatures must be quick to check. This page says what signs them. [The formats](../../../docs/formats.md#signatures) have the bytes, and [the journal](../../page-keys.md) the costs.

| word | meaning |
|---|---|
| run key | An RSA-2048 key with the exponent 3 and an X25519 key, which a node makes at each start and keeps only in memory. Its own Ed25519 key signs both |
| whole | With its run key, so that anyone who has the roster can check it |
| compact | Without the run key, and without the 222 bytes that the signature carries |

The RSA key signs the node's heartbeats, and so its pages. The X25519 key makes [its tags](route.md). All else is signed by the node's own key.

**Every genuine run key is valid.** *Threat:* nodes disagree on which key is a seat's, or a restart looks like a theft.
*Rule:* a heartbeat counts under any run key that its reporter's key has signed for this mesh. Two signatures of one header are no fork, and two headers of one number are one under any keys.
*Exception:* the reporter's own key may sign in its place, as it did before disk version 10.
*Code:* `RunKey`, `SignedHead`. *Test:* `CompactItemsTest`, `UpgradeTest`.

**Every library gives one answer.** *Threat:* a crafted key or signature passes at some nodes only.
*Rule:* a modulus is odd and has 2,048 bits. A signature has 256 bytes, is below it, and carries just 222.
*Code:* `Rsa` and `Iso9796`, in `node`. *Test:* `RunKeyTest`.

**All but a witness's bundle is whole.** *Threat:* a stored page, a proof of a fork or a certificate depends on a key that nobody has any more.
*Rule:* a witness sends its cell an author's first item under each run key whole, and the later ones compact. Whatever is stored, pulled or sent by its author is whole, and a bad signature there is an offence.
*Exception:* an item of over 4 kB goes whole, and so does a page without its heartbeat.
*Code:* `CompactItems`, `CompactItem`. *Test:* `CompactItemsTest`.

**Nobody is blamed for an item that does not open.** *Threat:* a liar gives a witness one run key and its cell another, so that the cell stops hearing the witness.
*Rule:* a node tries the key of the author's newest heartbeat. If that fails it drops the item, and sends the witness `ASK_RUN_KEYS`, once for each author in 2 s. The witness relays that author's newest heartbeat again, whole. Sweeps bring the dropped pages, and any key that the witness withholds.
*Exception:* the witness still pays for the item's bytes, which are worth more than the check.
*Code:* `CompactItems`. *Test:* `CompactItemsTest`.

**Many run keys gain a liar nothing.** *Threat:* it fills the tables of parsed keys, or has each of its items checked twice.
*Rule:* a node keeps two parsed run keys for each reporter. A new key comes in a whole item, which is charged as an Ed25519 check, and heartbeats have a budget for each reporter. A relayed copy of what the node has is not checked.
*Code:* `HeardLog`, `Relayer`, and `CachingVerifier` in `node`. *Test:* `RunKeyTest`, `HeartbeatBudgetTest`.
