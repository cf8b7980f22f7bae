# The enforcers in detail

Detail that [the manual](../../docs/README.md) leaves out, as it stood at `95dbc3a7`. [Why it is here.](../the-manual.md)

## What they all do

```toml
[enforce.nftables]
mode = "enforce"              # or "shadow", or "off"
states = ["block", "local"]   # the default adds "early" and, where the device can, "limit"
cap = 100000                  # the default is no limit
```

- **Shadow mode** blocks nothing, and takes back what an earlier run enforced. A later run enforces none of what it held. `GET
  /v1/enforcers/NAME` lists what would be blocked. `"off"` only lets go: what is enforced stays until
  its lease ends.
- **States.** `block` is the mesh's word and `local` this node's own sensor's. Any three sites can
  cause a `watch`, so never drop packets on that; it suits a list that triggers a captcha.
  `limit` and `early` stop an attack that only a few sites have seen.
- **The cap** counts entries in the device. A `block` goes before a `local`, and that before an
  `early` and a `watch`; then the higher support; then the earlier. Support is the present one, so an attack that
  has been over for 10 minutes makes way. A large mesh keeps most evidence on disk, and ranks such
  prefixes by an upper bound that ignores credibility.
- **A lease.** A device keeps each prefix for `enforce.lease_seconds`, by default the hour for which
  a block is held, and the node renews it after a third of that.
- **A restart flushes nothing.** The node keeps what it had enforced, and takes back what was lifted
  meanwhile only once it is `fresh` and has read its own log back (10 s more at most), or once the lease has run out. That holds after a lost disk too,
  and on an old copy of the data folder: a second ledger is in the folder `last-seal`. If both are put back or lost, nothing is swept until the node is `fresh` or has run for a lease, but see the limits. If both are lost, bouncers drop such a ban when its lease ends.
- **A broken enforcer** is retried, every 5 s at the slowest, and then given everything again. It
  holds up neither the node nor another enforcer. `repmesh status` and `GET /v1/status` say
  what is wrong, and `repmesh_enforcer_up` is 0.

A stale node goes on enforcing what it has.

## nftables

```toml
[enforce.nftables]
mode = "enforce"
```

The node needs the `nft` command and `CAP_NET_ADMIN` (with the package).
It keeps a table of its own, `inet repmesh`, and `inet repmesh_limit` for limits, and touches no other. Packets are dropped by source
before routing and connection tracking, so forwarded ones and open connections too; only the machine's
own, from 127.0.0.1 and ::1, always pass. If something
flushes the ruleset, loads a saved one, makes the table dormant, or adds or deletes an element, the node notices within a second and refills its table.
If other tables change so fast that the kernel drops its reports, the node refills its own every 5 s, or every minute at 400,000 blocks.
So free a network with `allow add`, not by hand. What was added by hand goes once the node is `fresh`. After a restart
it rebuilds its sets once, with no gap; at 400,000 prefixes, new blocks wait 2 to 4 s for that.

A flowtable would let open connections pass, so the node also filters ahead of each one, on its devices. That needs Linux 5.10.
One with `flags offload` may forward in hardware, and the status says so.

    nft list counter inet repmesh matched    # packets dropped; in shadow mode, that would have been
    nft list set inet repmesh v4_24          # one set for each length; slow when it is large
    nft delete table inet repmesh            # after switching the enforcer off

## BIRD

```toml
[enforce.bird]
mode = "enforce"
```

The node is a BGP neighbour of BIRD 2, and needs no privilege. Add this to `bird.conf`, with your own
AS number for 64512:

(See the manual.)

Each route carries the communities BLACKHOLE (65535:666) and NO_EXPORT, so it stays in your AS. Its
next hop is 192.0.2.1 or 100::1. Pass it to your routers as you do other blackholes.

A blackhole stops packets *to* a prefix. Packets *from* it are dropped only where loose reverse-path
filtering is on. On Linux, with an uplink called `wan`, that is:

(See the manual.)

- No route is orphaned, and no watchdog is needed: BIRD itself withdraws them a lease after the node
  has gone, or 68 minutes if that is less. It withdraws those of a frozen node after 4 minutes.
- A longer prefix beats any blackhole, so BIRD tells the node its routes, and each that lies within a block gets a blackhole of its own.
  After a restart of the node those are gone for about a second. If BIRD still prefers another route, such as a connected network, the status names it.
- The session has no password, so any user of the machine can take the node's place while it is down.
  On a shared machine, limit port 1179 to the node's user with `meta skuid`.

## CrowdSec bouncers

```toml
[enforce.crowdsec]
mode = "enforce"
keys = ["a key for each bouncer, from: openssl rand -hex 16"]
```

Point an unmodified bouncer at the node's API, over TLS if it is on another machine. Its key
opens nothing else. For Debian's `crowdsec-firewall-bouncer`:

(See the manual.)

- That bouncer's `ipset_size` limits how many it takes: raise that, or set a `cap`.
- Both ways of asking work: `/v1/decisions/stream`, and `/v1/decisions`. A block is a `ban`, and a limit a `captcha` or `throttle`. Origin and scenario are `repmesh`.
  Filters by address, range, scope and type apply. Those by origin and scenario are ignored, and usage metrics are dropped.
- Replicas may share a key. Each address and product has its own place in the stream.
- The protocol acknowledges nothing, so a change is repeated through 25 s of polling, in four answers at least, and for 5 minutes as far as
  20 repeats a second allow. An answer that was refused or cut short does not count. A ban or a lift comes once more after 1, 2, 4, 8, 16 and 32 minutes.
  A lift is kept for a lease, across restarts too.
- The enforcer counts as broken when no bouncer has asked for 2 minutes.

### Bouncers that understand no range

These are given each range as its addresses:

| bouncer | known by |
|---|---|
| Traefik's plugin in `stream` mode | its `User-Agent` |
| one that asks for `scopes=ip` alone | its query |
| the firewall bouncer in `nftables` mode, which blocks only the first address of a range | **its key, which you must put in `address_keys`** and not in `keys`. It does not tell its mode, so the log can only remind you |

The ranges may hold 65,536 addresses in all, such as 256 /24s. What does not fit, an IPv6 /48 included, is not in force there:
the enforcer counts as broken, and the status names the bouncer and a range. Traefik's `live` mode and the `iptables` mode have no such limit.

## A list

```toml
[enforce.list]
mode = "enforce"
file = "/etc/nginx/repmesh.conf"      # the default is blocklist.txt in data_dir
line = "deny {};"                     # the default is the bare prefix
reload = ["nginx", "-s", "reload"]    # the default is nothing
```

The file is sorted, and replaced whole, at most 10 times a second and less often if writing and
reloading are slow. `reload` runs as the node's user. The package's service may write only in
`data_dir`, and can signal no other service: have a systemd path unit watch the file instead. A
device elsewhere can fetch the same list from `GET /v1/enforcers/list`, with a read token. A node that has lost its ledgers answers 503 until it has caught up, as does one that was down for over a lease.
If the file is missing too, as at a first start, it is made once the node has caught up or, with no `reload`, at the first block after 10 s. An `allow add` writes and reloads it at once, partial as it is. If its reader needs it sooner, create it empty.

A hidden `.NAME.reserve` beside the file holds as much room again, so that lines can go even when the disk is full.
New lines then wait for room, and the status says so. On a full disk, do not keep the file open for over a second: it may be written over.

## The allowlist

repmesh allow add 198.51.100.64/26 --note 'partner, ticket 4711'
    repmesh allow list
    repmesh allow remove 198.51.100.64/26

A network on the allowlist is never blocked *on that node*, whatever the mesh or its own sensor says.
It is cut out of wider blocks: `198.51.100.0/24` is then enforced as `198.51.100.0/26` and
`198.51.100.128/25`. The command works in any state of the node, and returns once the change is on
disk and in the node's answers. In an emergency, `allow add 0.0.0.0/0` and `::/0` unblock everything.

- If the file cannot be written, has a bad line or is on a disk that hangs, what you add is in force all the same. The command and the status warn that it is not saved,
  and the node saves it when it can. It reaches every enforcer, but for a list whose own file is on the disk that hangs, or is full and copies on write.
  `allow remove` needs the disk.
- After a lost disk, and until the node is `fresh`, it reads nftables and the list to find what to free. BIRD cannot be read, so there `allow add`
  withdraws every route that the node has not announced again. A second list of its routes is in the folder `last-seal`, so a network of the config is freed too.
  If that is lost as well, routes strictly inside such a network stay until the node is `fresh`, or you `allow add` it.
- Bouncers can be neither read nor swept, so the node keeps a second list of their bans in the folder `last-seal`. For a lease after both are lost it lifts
  the network and those around it, but cannot name old bans inside it. The command then tells you to restart the bouncers.

The commands edit `allowlist_file`, which has a network or an address on each line and `#` before a
note. You can edit or replace it yourself: the node reads it within half a second. If it has a bad
line, the node keeps the last good list and says so in its status; it does not start with one.

By default the file is in `data_dir`, **and is lost with it**. Networks that must always be allowed
belong in the config's `allowlist`, which is read at start, or in a file that you deploy.

## Tests and speed

`NftablesIT`, `BirdIT` and `BouncerIT` send real packets from one network namespace to another, and
use the configs on this page. They need `nft`, `ip` and `unshare -rn`, but no root. The last two also
need `scripts/fetch-daemons`, which unpacks Debian's packages and installs nothing. Where something is
missing, they say that they were skipped. `FreeAPartnerIT` follows the two steps above.

    ./repmesh bench drop

loads 400,000 prefixes through a real mesh, and then times 1,000 more blocks while 700 others come
each second. The results are in the journal.

## What a limit does

nftables and bouncers take limits by default. BIRD and lists can only block, so they get none, and a config that gives them `"limit"` is refused.
A device whose `states` have `"watch"` keeps a watched prefix that turns `limit` or `early`.
Limits have a lease of 2 minutes at most, and a `cap` counts them apart from blocks.

### nftables

| from each limited /24 or /48 | passes | key in `[enforce.nftables]` |
|---|---|---|
| first SYNs | 3 a minute | |
| SYNs that are sent again within 8 s | 10 a second, in bursts of 50 | `limit_connections` |
| the rest of TCP | 10,000 a second | `limit_segments` |
| any other packet that is the first between its two addresses in a minute | 3 a minute | |
| all other packets | 100 a second | `limit_datagrams` |

A client sends its SYN again, so it connects a second late. A scanner that sends each probe once is stopped, however slow it is.
Forged SYNs and datagrams do not touch open TCP connections. But over 1,000 SYNs a second crowd out new ones, and a flood of datagrams crowds out the prefix's DNS and QUIC.
A busy NAT or resolver needs more than these rates, so allow those that you depend on.

    nft list counter inet repmesh_limit matched    # packets dropped; in shadow mode, that would have been
    nft delete table inet repmesh_limit            # after switching limits off

### Bouncers

A limit is a decision of the type `captcha`. Some bouncers ban in the place of a captcha that they are not set up for, so the node goes by the `User-Agent`:

| a name with | gets limits |
|---|---|
| firewall, blocklist, mikrotik, unifi | never |
| nginx, openresty, npm, lua, haproxy, spoa, traefik, caddy, apache, envoy, custom | once `enforce.crowdsec.limit_as` is `"captcha"` or `"throttle"` |
| anything else | by default. If yours bans whatever it is sent, take `"limit"` out of `states` |

No limit is sent within a ban. Captchas were tested against the protocol only, and with no real bouncer.

## The early tier

This blocks a source before its first packet here, and **gives up promise 3 at this node.** It is off until `sites` is set.

```toml
[early]
sites = 3            # so many sites must accuse a watched prefix; 3 at least
site_share = 0.5     # each with this much: credibility x confidence, over the site's seats
hold_seconds = 120   # the block ends so long after those sites' newest verdict; 600 at most
cap = 1000           # the most early blocks at a time; the first stay
```

**It takes only `site_share` of the sensors at your `sites` smallest sites,** and 1% of all seats, to block any `cap` prefixes at this node, each up to a /16, for as long as they keep their credibility.
With the values above that is 3 captured sensors in a mesh of 40 sites of one or two seats, and 114 of 3,000 if every site has 75, where a pooled block needs 630. If the sites are uneven it can be 30.
Forged packets at that many sites do the same with no captured sensor, unless `site_share` is over 0.75.

`early` is never a pooled block: it is listed under `early` in `/v1/blocks?local=true`, counted in `repmesh_early_prefixes`, and no other node hears of it.
Every enforcer drops it by default. It outranks `limit`, so a device whose `states` leave it out does not limit that prefix meanwhile.
Sensors repeat a verdict every 5 minutes, so a shorter hold has gaps. Watched prefixes are tallied in turns, at most 1,600 a second of the newest 1,000 and as many of all, so a flood of watches delays it.

## First sight, measured

./repmesh bench spread

48 generated, labelled attacks move on to another of 40 sites every 5 s, and stay a minute at each. Half visit all sites, and half only 10, which is never a quorum.
The 45 cores, the reader of Zeek's log and the detectors are the real code **on simulated time,** so the hardware does not matter. A run takes about 5 minutes of one core.
The meters are a model. A flow is logged as soon as it ends, so add your exporter's delay. These figures are of seed 1. With seed 2 the default passed 1.0% of all flows and 18% of the mean attack, and the innocent lost up to 3 points more.

| gets through, from the fourth site on | no mesh | no mesh, and every alarm blocks | blocks only | **default** | default, all sent twice | early tier |
|---|---|---|---|---|---|---|
| **all flows** | 100% | 5.0% | 29% | **1.2%** | 9.9% | 0.3% |
| **the mean attack** | 100% | 36% | 60% | **20%** | 41% | 14% |
| scans, of three kinds | 100% | 30 to 38% | 58 to 59% | 6 to 9% | 35 to 59% | 2 to 4% |
| SYN floods | 100% | 6.7% | 60% | 0.9% | 10% | 0.1% |
| password guessing | 100% | 50% | 42% | 42% | 42% | 31% |
| UDP floods | 100% | 59% | 82% | 55% | 55% | 42% |

A node with no mesh blocks only at 0.95, which none of these gets. A limit does not slow guessing, and the slowest guessers never reach the 16 logins that block. A UDP flood's first record comes after 30 s.

| 44 innocent prefixes, of 11 kinds | limited somewhere | blocked somewhere | mean traffic lost | lost with the early tier |
|---|---|---|---|---|
| left alone | 0 | 0 | 0 | 0 |
| accused by 4 lying seats | 4 | 1 | 1.1% | 67% |
| that, and 6 SYNs forged at each site that they use | 12 | 1 | 5.2% | 67% |
| a scan forged at those sites, and no liar | 39 | 0 | 19% | 56% |
| the liars and that scan | 43 | 1 | 21% | 100% |

**A spoofer who reaches enough sensors for a watch gets any prefix limited at those nodes.** Liars make a sensor's own false alarm count: a monitor looks like a scanner, and a busy Git client like a guesser.
Without the early tier, no site acted on a smeared prefix that it had not seen.
