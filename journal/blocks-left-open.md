# Bugs of blocks that are left open

Each has a test that shows it. No cure was built for any: this is why, by reasoning.

| bug | the cure that suggests itself | what speaks against it |
|---|---|---|
| lifted-blocks-return | Begin no block while 10 s of frames wait | The node cannot tell whether a lift is among them. One that stays behind would block nothing, and its answers say `stale` already |
| stale-in-a-cut-after-restart | Count the seats that still refill toward W | Their watermarks would pass pages that they lack, which was [fresh-before-refill](bugs/fresh-before-refill.md) |
| stale-nodes-differ | End an uncertified block when its accuser loses its weight | A liar could then end a shown block by forking. The others cannot adopt it on one node's word |
| retired-block-stays | Void what needs a key's votes from after its retirement | Findings are never withdrawn, name no accusers, and the key can date its votes back |
| last-renewal-lost | Count a retired key's pages from before its retirement | Unless they are final, they look like pages that its thief has dated back |

## Two seeds at 32a8cf83

**920490** is stale-nodes-differ. Five of nine seats showed a block without a certificate. A needed accuser forked, and just then one of the five changed sides. It stood by the block, and its four new neighbours never found it. None of the five was fresh.

**920060** is traced only in part. Three of the seats had forked, and one seat got a new key. Ten seconds later, seats that the liars favoured showed two blocks that the others lacked, and turned `stale`. One of those had 20.6% of honest support, so only a liar's claim could have begun it.
That points to a certificate that only the favoured could count. It has no directed test.
