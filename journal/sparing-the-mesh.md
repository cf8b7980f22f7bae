# Sparing the mesh's own addresses

*Status: stands. Subject: enforcers.*

**The problem.** A pilot of nine nodes, on default settings, fed each sensor 25 forged SYNs from an unused address in the nodes' own /24. The /24 was blocked for 70 minutes, every nftables node dropped its peers, and all nine went `stale`. No lift or `policy allow` could spread, so only `allow add` on each box helped. The manual said to allow the nodes, and nothing checked that.

**What is spared** is what operators have signed or configured: the addresses in the roster in force and in the newest, and those in the node's config. They join the allowlist in one place, `Enforcement`, so every state, device and feed treats them as it treats an allow. No rule of `core` changed.

| option | why not |
|---|---|
| Spare where links come from | A captured seat could dial from an attacker's machine, or invite it as a guest, and so shield it everywhere |
| Spare what a seat's host name resolves to | Whoever holds a seat often holds its name, and DNS is not trusted. |
| Pass the peers' port in nftables | Answers to the node's own dials come *from* that port, so any attacker could use it as a source port. It does nothing for BIRD or bouncers |
| Refuse a block that holds a seat, as `policy deny` does | An attacker in a seat's /24 would never be blocked |
| Spare the default gateway | It is in no config, and can change. Packets that it forwards do not have its address. Only IPv6 neighbour discovery does, so nftables passes that, at hop limit 255 |

**Seats that are listed by name** were at first only warned of. Now the tool resolves a name as the roster is drafted, and each signer sees the address. Under an older roster with names, enforcers add no block and say why.
To refuse the node's start was the other way, but the roster that mends it needs running nodes. To resolve every name at any change would let a dead name hold up a retirement, so `roster resolve` is a step of its own.
An operator who had allowed those seats' networks must take that step too, since the node cannot know that the names stay inside them.

**The cost.** A /24 with one seat in it takes 8 entries at a device, and an IPv6 /48 takes 80. Nobody can block a captured seat's own address without retiring it. `repmesh feed` begins with one `allow` line for each seat.

**A wrong first guess** was to hand these addresses to an enforcer as its first allowlist. A node with no ledger then lifts every network around each allowed one, in case an earlier run banned it: 17 deletions for each IPv4 seat at every bouncer. An earlier run spared them too, so they are left out of that.

**Tests.** `SparedAddressesTest`, and with real packets `NftablesIT.aBlockOfTheSeatsOwnNetworkCutsOffNoSeatSoAnAllowStillSpreads` and `aBlockAroundTheGatewayLeavesItToBeFound`.
