# The sensor, the enforcers and the console, tried again

*Status: a check. Subject: sensors.*

A model that wrote none of the code tried new cases of each kind that [the sensor](sensor-real-records.md), [the enforcers](sparing-the-mesh.md) and [the console](console-age.md) had been mended for. All ran on real processes, but the console's, which ran in Chromium against nodes within one JVM.

## What was wrong

| case | got | now |
|---|---|---|
| NetFlow v9 whose templates have sequence numbers of their own | The templates were another router's, so every record was dropped | Flows that never come with templates take those of a sequence that has nothing else, if the uptime is the same |
| A restart just before the sequence wraps | It passed for a loss, and the old rate made a flood | Number 0 continues a sequence only where it is the next |
| A scan between borrowed addresses, inside strangers' VXLAN | The addresses' real owner was accused | A tunnelled flow needs a public end at home |
| A record with GTP's header, and then a ping's answers or later fragments | The outer port was kept for the inner 0. 2152 reads as a ping's type, so a reflector was accused | The inner header's zeros count |
| A log is trimmed and rotated while the sensor is stopped | Six records were skipped, with a warning | The three newest rotated files are searched too |
| BIRD with the guide's `loose_rpf`, and a block of the seats' IPv6 /48 | The gateway was blackholed, its neighbour advertisements were dropped, and the node stayed `stale` where no allow could reach it | The guide's table passes neighbour discovery |
| An idle node that is cut off | `writable` | It must also have heard W seats in 10 s |
| An allow comes and goes while a lookup is on its way and the tab is hidden | `ALLOWED` stayed, unmarked, over a live block | An explanation that contradicts its round is marked and asked again |

The first came from the headers of the captures in logstash-codec-netflow's tests. An H3C numbers a template 2,855 and, 24 s later, flows 60,342,277, in one domain and by one uptime. A Huawei has 29,210 and 129,954.
No IPFIX capture there, or in Akvorado's or pmacct's tests, shows it. IPFIX has no uptime, so it stays [a limit](../docs/limits.md#at-the-sensor).

## Options that lost

| for | option | why not |
|---|---|---|
| templates | One uptime is one router | Routers behind a relay boot together after a power cut, and a process can restart without its router |
| tunnels | Trust a tunnel whose outer ends are at home | Customers' overlays and VPNs have such ends too. The price of the rule: an attack on a transit customer within an SRv6 core is missed unless `--home` names that customer |
| the gateway | Spare each next hop | It takes netlink, which the service has only for nftables, or a walk of a full table. IPv4 needs none of it |
| `writable` | Put it in `Replication.obstacle` | Reads and the simulator's judges go by that. A judge that excuses a 503 at a node that is not writable would have become weaker |

## What held

- **Relays:** a sequence that wraps or stays at 0, a datagram overtaken by 2,000 records, a late template before a loss, every datagram twice, a restart that drops its rate.
- **Tunnels:** a scrubber's GRE, an ICMP error that quotes a SYN, GTP's control messages, a sample that is cut before the inner flags.
- **Places:** six routers that each sample a flood, six in a row on honest traffic, two with rates 16 times apart.
- **Denials:** late answers of DNS and of servers at 8443 and 5223, traceroute, retries, resets.
- **Counts:** a stream that wraps twice, a call of 30 minutes, Zeek's banner checks.
- **Ports:** 160,000 sessions, or answers to a flood, from a server at 1935 or 5223 to a NAT's random ports.
- **Tools:** nfcapd and nfdump 1.7.1 and 1.8.1 in five layouts, with ECN's flags. Zeek's underscores with IPv6. With 1.7.1 a ping's type in v9's port was lost, and the sensor said so.
- **Trimming:** after growth and a kill, in place while followed, and within a line.
- **TAXII:** `token` in lower case, Basic, Accept in two forms, escaped brackets, lists of versions, times with an offset. `/taxii2` with no slash is a 404.
- **Own addresses:** five hand-made nodes behind a router, each in its namespace, in IPv4 and IPv6. With nftables a block of their network cut no link, nor did a new seat within it or a wipe. A deny of a seat, and a seat within a deny, were refused. Under `limit`, 2,000 of a seat's 2,000 datagrams passed, and 101 of its neighbour's.
- **Allowlist:** a second writer with an old handle added 362 lines during `allow add` and `remove`, and `sed -i` removed one. A node rebuilt in a cut, and restarted there, dropped no packet of the policy's partner, up to and through the heal.
- **Feed and counter:** no line and no count again after a restart, or after a wipe with the feed killed too.
- **Bouncers:** the five cases of `lab/cases` that use `range_keys`.
- **Console:** a filter that changes during a slow list, and lookups that keep cutting rounds short.

## Left as it is

- A record with the inner header first and the tunnel's last is read as the tunnel's, so its scan was missed. No capture has that order.
- A flood was missed when all ten samples of a router at 1:100,000 came before another's 1,000. Routers send as they sample.
- Sixteen sessions from a server at 1200 to clients that are all at 3306 or 5900 are guesses. With random ports the other sessions excuse them.
- A flood of mixed sizes at a high port passes for a stream once its bytes may have wrapped, as the manual says.
- Seats that are listed by a host's name are not spared. No example in the manual has one.
- Not tried: a path with a small MTU, whose router is within the block and so cannot say that a packet is too big.
