# What a device cannot express

*Status: stands. Subject: enforcers.*

**The problem.** Four devices took a block, did nothing or too little with it, and the status said that all was well. They were found by playing other tools' bug
reports against real ones. All figures are single runs of real programs on three cores of a busy machine (load 35 to 80).

## Bouncers that understand no range

Traefik's plugin in stream mode keys its cache by address, and skips the rest. The firewall bouncer in nftables mode cuts the length off, in its newest source too.

The node keeps a second log of bans, as addresses, from when the first such bouncer asks. Expanding while an answer is written would need no memory,
but nothing would bound the lifts, and a lift must spare the addresses that another range still holds.

With Traefik 3.7.1 and the plugin at `09e152f`, polling every 2 s, an address inside a blocked /24 got 403 after 0.5 s, and passed 1.5 s after `allow add`.
The first bound was 131,072 addresses. The node sent those, 15.8 MB, in 0.27 s, but the plugin is interpreted, and Traefik took 25 s from its start to the first 403, with an emulator running on the same cores.
The bound was halved for that.

The firewall bouncer does not tell its mode. Sending both the range and its addresses would suit both modes, but each /24 would then take 257 places of an ipset, and harm those who
follow the guide. So it needs `address_keys`, and the log reminds the operator. **That one can still be silent, in the status.**

## The requests of real bouncers

From CrowdSec's `controller.go`, `decisionfilter.go` and `api_key.go`: it keeps a place for each key and address, answers `HEAD`, takes usage metrics, and filters.
A question with `scope=Country` must get `null`: answered with all bans, it would ban everyone. Filters by origin stay ignored, since a bouncer set up for CrowdSec's origins would get nothing.

## BIRD

A preference settles a route of the same length. Nothing settles a longer one, so the node has to know the routes.

| option | |
|---|---|
| ask over BIRD's control socket | needs a privilege, and a question for each block; not built |
| split every block into /24s | misses customers' longer routes, and IPv6; not built |
| **BIRD exports its routes over the session** | chosen |

BIRD exports only best routes, and none back to their source. So a route that the node still hears of has beaten its blackhole, and the report needs nothing more.
The price is that a beaten route cannot be seen after a restart, until its stale blackhole has gone. IPv4 up to /24 is one bit for each possible prefix, 4 MiB.
With BIRD 2.0.12 holding a million /24s, all with the same attributes, the node had read them and beaten the 256 within a blocked /16 in 2.9 s.

## Flowtables

A flowtable forwards from the ingress hook, ahead of prerouting. The node now lists flowtables each second, and puts a chain before each on its devices.
The build machine's kernel has none, so this was tried once on Debian's 6.1 under QEMU, with the real `Nftables` class and an open UDP flow. The suite tests only the parsing and the choice of hooks.

| packets in 2 s | open | blocked | lifted |
|---|---|---|---|
| before | 38 | 36 | 36 |
| now | 37 | 0 | 37 |

A flowtable that was added later, at a lower priority, also gave 0. When a device and then the flowtable were deleted, their chains went.

## Lists

Three parsers became one. Of 43 variants of three small lists, as Windows and spreadsheets save them, 35 read the same, 4 were emptied or cut on purpose, and 4 are refused with the cause:
a title, a code fence, a `sep=` line and a second column. That column is refused by choice, since `192.0.2.0,24` and `192.0.2.1,192.0.2.9` would be misread.
Leaving private networks out of every list would have broken our own test, which reports 10.1.0.0/16 from a file. So a list of nothing else is sent, with a warning.
