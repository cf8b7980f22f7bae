# The sensor in detail

Detail that [the manual](../../docs/README.md) leaves out, as it stood at `95dbc3a7`. [Why it is here.](../the-manual.md)

## What it reads

FILE is a file, a compressed one, a pipe, or `-` for stdin. A bad line is counted and reported with its number
(past 100, only a few are), and the rest goes on. If no line at all is a record, the exit code is 1.
A first header that lacks a needed column is an error that names it, and so is a file in UTF-16.

| `--format` | takes |
|---|---|
| `eve` | Suricata's `alert` and `flow` events, bare or behind syslog's header |
| `zeek` | `conn.log` or `notice.log`, as TSV or JSON; JSON also behind syslog's header |
| `nfdump` | the layout below; or `-o csv` with its header, in any order; `json`, `long`, `extended` or `line`. Times with no zone are local. Records dated 1970 are passed over, with a note |
| `flows` | CSV, for any other source |

nfdump's own layouts change between versions, `line` has no TCP flags, and Debian's default has no times, so prefer this one:

    nfdump -r FILE -q -N -6 -o 'fmt:%tsr,%td,%pr,%sa,%sp,%da,%dp,%flg,%pkt,%byt' | repmesh sense --format nfdump -

A `flows` file has a line for each connection that `src` tried. `state` is `completed` (the other side
sent data, or closed in good order), `refused`, `unanswered` or `aborted` (accepted, then reset with nothing
sent). Packets and bytes are what `src` sent, with IP's headers. A header may reorder the columns and add others.
Without the last three it finds only scans reliably, and says so. Commas, semicolons, tabs or bars part the cells, as in the header.
Quote free text as RFC 4180 does: a cell that begins with a quote runs to the closing one, across lines.

    at_ms,src,dst,dst_port,state,packets,bytes,duration_ms
    1735689600000,198.51.100.7,203.0.113.5,22,completed,14,1900,2400

## From routers

`--listen ADDRESS:PORT` takes NetFlow v5 and v9, IPFIX and sFlow v5, all on one UDP port. It drops whatever is not from `--exporters`.
UDP sources can be forged, so that port must be out of strangers' reach.

- Templates are kept for each exporter and observation domain, in memory. After a restart, records are dropped until the next template, so have routers send one each minute.
- A record needs both addresses, the protocol, both ports and a count of packets. Biflows are read as two records.
  Sampled packets in IPFIX (elements 313 and 315) are read as sFlow's are.
- UDP whose record lacks a start or an end is taken to have lasted 30 minutes, so only a very large flood shows in it.
- Each exporter's sampling rate comes from its header, its records or its options, by sampler or interface. `--sampling N` is for those that state none.
  A rate within a flow that is a multiple of 65,536 is read with its bytes reversed, as RouterOS 6 writes it.
- Flows are dated by their arrival, less their age at export, so a router's clock may be wrong.
- What is lost is counted, and reported once a minute while it grows, at the end, and as `losses` in `--json`: datagrams that are unlisted,
  malformed, without a template or dropped from the 16 MiB queue; and gaps in sequence numbers, which also show losses on the way and in the kernel.

## What a source cannot show

The sensor tells these from the records, and says so on stderr.

| source | told by | then |
|---|---|---|
| sampled packets | the exporter's word; `--sampling N`; counts that are multiples of a rate; or lone packets that outnumber whole sessions 4 to 1 | Only floods and wide scans are found, each from at least 20 samples. If the counts are not multiplied and no rate is stated, give `--sampling`, or floods are missed |
| no TCP flags | each record | Tries are told from sessions by size. Among samples only packets of 44, 48 or 60 bytes count as SYNs |
| one direction | a router's records always; an IDS's if over 2% of its conversations show no answer | A TCP try has failed only if its source never got past the SYN. Silence after UDP or a ping means nothing |

## Whom it accuses

A verdict names the source's /24 or /48 (`--v4-length`, `--v6-length`), and evidence adds up over that prefix.

| source | accuses |
|---|---|
| `--home`; a private or CGNAT address, a DS-Lite or 6to4 relay's, or IPv6 outside 2000::/3 | nobody. A prefix that holds one is narrowed until it does not. With `--home none` any source may be accused |
| a partner | nobody. Its neighbour's attack accuses the whole /24, as at other sensors. To keep a partner that small reachable, put it on the nodes' allowlist too |
| NAT64's 64:ff9b::/96, or an IPv4-mapped address | the IPv4 prefix. A translator's prefix of your own belongs in `--home` |
| 6to4, Teredo | that site's /48, that one address |

| evidence | category | confidence |
|---|---|---|
| 20 failed tries in 10 minutes, and more failures than successes from the prefix or from one address in it; among samples, 8 times more. One host and port counts twice at most; an aborted connection counts double | `scan` | 0.7 |
| UDP whose answers are unknown: 20 ports under 1024, 20 hosts at an amplifier's port such as memcached's, or about 5,000 hosts by ping, NTP, SNMP or SIP | `scan` | 0.7 |
| 15 short sessions in 10 minutes with FTP, SSH, Telnet, RDP, VNC or a database, each with enough payload for a login | `bruteforce` | 0.05 each, up to 0.9; up to 0.75 with no proof of a handshake |
| 250 failed TCP tries at one host and port in 30 s, or 25,000 from a prefix that uses that service; or one flow of 10,000 SYNs, at 1,000 a second | `ddos` | 0.6 |
| UDP or pings at one host, at 20,000 packets a second; 200,000 for QUIC, or for large packets to one high port | `ddos` | 0.6 |
| a completed connection to a honeypot | `other` | 0.95 |
| a Suricata alert, by severity 1, 2, 3 | by its class and name | 0.9, 0.75, 0.6; if `other`, 0.9, 0.4, 0.15 |
| a Zeek notice | by its name | 0.9 if it rests on the server's answers, else 0.75; a scan or flood 0.7; `other` 0.15 |

These are no evidence: a try at a service that was in use within the hour, as in an outage; a peer-to-peer client's scattered ports;
traceroute, ident and FTP's callbacks; tunnels at their usual ports; and the answers of reflectors and of a flood's victim.

A verdict is repeated only when the evidence is stronger, or after five minutes if the attack goes on.

**Only verdicts and confirmations go to the mesh:** a prefix, a category and a confidence. The sensor also
asks its own node whether the prefix of a trace is watched, and tells it of suspicions. The node neither logs those nor passes them on.

## Alerts

Sites share rule sets, so an alert that is misread at one is misread at a quorum. An alert therefore accuses an end only
if its rule makes that end the attacker. The meaning comes from the rule's class, name and `signature_severity`.
A rule's `target` says which end to consider, and the table holds for it too.

| the rule matches | accused | but nobody, if |
|---|---|---|
| a request | the client | it may be a proxy or a CDN, a mail relay with a bad message, a deceived browser, or a reflector; or the rule is on a flood, and there was no conversation |
| an answer that shows guessing, a scan or a break-in | the client | any visitor would get that answer: a page, a banner, an error |
| malware's check-in, its controller's certificate, or a reverse shell | the server | it was asked for by name (`Host`, SNI), since names share addresses; it carries anyone's messages (mail, chat, FTP); the rule says "possible"; or it is not TCP |
| a download, a phishing page, an exploit kit, a connectivity check | nobody | |
| anything in DNS | nobody | |
| information, policy, hunting, Tor, adware, odd packets | nobody | |

An alert of an unknown kind is `other`, against the client. One that finds only something unusual, a ping, a pattern of
shellcode or a single failed login gets 0.15, on which no mesh blocks. Leave Suricata's `metadata` on, as it is by default:
`Host`, SNI and `X-Forwarded-For` come from it.

A Zeek notice accuses its `src`, unless it is about a victim, malware's calls, a flood without TCP, an indicator (`Intel`),
or a certificate, version, file, mail or country. One of an unknown kind is `other`.

### Behind a CDN, or not

A CDN passes on its visitors' attacks, and anyone can write `X-Forwarded-For`. Only you know which senders are proxies.
**Put yours, if any, in `--partners`, and add `--no-other-proxies`.** The client that the header names is never accused.

| a stranger's attack | by default | with `--no-other-proxies` |
|---|---|---|
| an alert whose `X-Forwarded-For` holds a public address | accuses nobody, and the sensor says so once | accuses the sender |
| one with no such address, as in `127.0.0.1` or an injection | accuses the sender | the same |
| a Zeek notice on HTTP, which does not show the header | gets 0.15, and the sensor says so once | gets its full confidence |
| an alert or a notice on TLS itself, which a CDN does not pass on | accuses the sender, unless it rests on a name or a JA3 fingerprint | the same |

## Forged packets

Anyone can send packets with another's address, with any flags and ports, and our hosts answer them with a
SYN-ACK, a bare ACK or a reset. What that can cause stays at 0.75 or under, so it never makes a node block by
itself, and it confirms nothing. More needs data or a FIN from *our* end, which a host sends only after a handshake:

| log | proof |
|---|---|
| `nfdump` | none in one record. For a honeypot, two: both directions of one connection, at the same time, with data or a FIN from the honeypot |
| `zeek` connection | `h`, and `d` or `f`, in `history`; with no history, the state `SF`. Never `resp_bytes`, which a forged ACK moves |
| `zeek` notice | `SSH::Password_Guessing`, `FTP::Bruteforcing` or `Heartbleed::SSL_Heartbeat_Attack_Success` |
| `eve` flow | SYN, and PSH or FIN, from the server |
| `eve` alert | TCP, a known `app_proto`, and data from the victim. With one of the last two, or no counters, it gets 80% of its confidence; with less, 70% |
| `flows` | the state `completed`: whatever writes the file must mean it |

What is left:

- **Your border must drop packets that come from outside with your own source addresses,** the honeypots' above all,
  before the sensor sees them. Whoever can forge both directions can forge a whole conversation, which no log
  tells from a real one, and gets 0.95 and a confirmation. Without such a filter, do not use `--honeypot`.
- **A sensor that sees transit traffic needs `--home`.** Once that names a public network, a conversation with
  a host outside it proves nothing. A notice that names no victim cannot be checked so; Zeek's on guessing name none.
- **Weak verdicts can be forged at will:** 20 packets are a scan of 0.7, and backscatter from a high port can look
  like one. Forged at 30% of the sensors, that blocks any prefix. Allowlists and confirmations are the answer.
- A honeypot must have a real TCP stack, with no Fast Open and no SYN proxy in front that sends data or a FIN. One that answers
  any packet with a banner proves nothing. A forger who guesses the 32-bit sequence number has a real handshake.
- Suricata's counters are of a whole flow. A packet forged into a real connection of the accused, whose port must be guessed,
  borrows its proof, and forged ICMP errors may count as the victim's data. Neither was tried against Suricata itself.
- With sampled NetFlow, a visit to a honeypot is seldom seen in both directions, and is then missed.

## The second look

Evidence worth 0.5 or more that is short of the table above is a *trace*: 15 refused tries, or 10 logins.
The sensor keeps it to itself for 10 minutes. If the mesh puts exactly that prefix on `watch`, before or
after, the trace is reported at the confidence that it had. `--no-second-look` turns this off.

The budget is 50 verdicts a second, in bursts of 1,000. Liars cannot use it up: a watch on a prefix that
left no trace costs one lookup, and traces with a handshake go before those that could be forged.

## Confirmations

They rest on the sensor's own knowledge, and never on what the mesh thinks.

| | outcome |
|---|---|
| `--honeypot CIDR,...`: someone completes a TCP connection to one | `attack` |
| `--partners FILE`, a network to a line: the mesh watches or blocks a prefix within one | `benign`: for watches 10 a second, and again for blocks, 50 a second |
| an analyst runs `repmesh confirm --outcome attack\|benign PREFIX` | as given |

Liars can put all of a partner's addresses on watch. So blocks, which they cannot make, have a queue of their own,
and among watches each prefix length takes its turn. A watch behind 1,000 others of its length is passed over.

A sensor also spares what the fleet's policy allows, but confirms none of that.
A node announces no watch on what is on its own allowlist, so its sensor does not confirm those partners.

## Following and resuming

`--follow` goes on across rotations, by renaming or by copying and emptying. The place in the log and the
unacknowledged requests are kept together in `--state FILE`, by default under `$STATE_DIRECTORY` or
`~/.local/state/repmesh`. `FILE.told` says when each verdict was last made. A last line with no line break is left for the next run, except by `--dry-run`. The next run starts there, in a `.gz` too. It reads the rest of the rotated file, and each that was rotated
after it. They may be in the same folder, in one directly below, or in `--olddir DIR`, and plain or compressed by gzip, xz, bzip2, zstd or lz4. All but gzip need
their program on the `PATH`. If it cannot find them, or neither their names nor their records' times give their order, it says so, and skips the first record after the gap, which may be the rest of a line. A copy of the start of a file that it reads is passed over. A line that a renaming cuts is put together again. If the sensor cannot be sure that nothing lies between the halves, as after a copying, it skips both and says so. A header holds until the next, across
rotations and restarts. What a writer adds between logrotate's copying and its emptying is in neither file, and the rest of such a line can name another address, so prefer renaming. A request is retried under one `Idempotency-Key`, after a crash too, so
nothing is logged twice. A pipe has no place to resume from: feeding it the same records posts them again.

A verdict counts from when it is logged. So records over 10 minutes old are counted and passed over (a dry
run takes them), and a request that is not acknowledged in 10 minutes is given up. With 50,000 entries
waiting, reading pauses. Without `--follow`, exit code 0 means that every entry was acknowledged.

Forged packets can cause any number of verdicts of 0.75 or under. Those wait while the node's allowance is
needed for stronger ones, second looks or confirmations. With `--follow` they never pause the reading: past
50,000 the oldest are given up, those of real scans among them.

## Measured

**A carrier's day.** Generated, labelled traffic to a /12, at five sites: 50 million conversations, through the real sensor, which is not told what its source lacks.
Each prefix acts for 4 to 10 minutes at every site at once, so two sensors that share a mistake block it. Blocks are worked out from the verdicts, with equal weights, no liars and no second look.

    ./repmesh bench carrier-day --seed 2

| share blocked | prefixes, and size at each site | two-way tap | one-sided tap | NetFlow 1:1 | no flags | 1:1,000 | 1:10,000 |
|---|---|---|---|---|---|---|---|
| scan of hosts | 40, of 100 to 500,000 tries | 100% | 100% | 100% | 88% | 38% | 13% |
| scan of ports | 30, of 100 to 65,000 | 100% | 100% | 100% | 100% | 23% | 0 |
| UDP scan | 30, of 100 to 200,000 | 100% | 57% | 57% | 57% | 13% | 3% |
| password guessing | 30, of 20 to 5,000 | 100% | 100% | 100% | 100% | 0 | 0 |
| SYN flood | 20, of 10,000 to 300,000 SYNs | 100% | 100% | 100% | 100% | 20% | 0 |
| UDP flood | 30, of 6 to 600 million packets | 63% | 63% | 63% | 63% | 63% | 67% |
| **benign** | 5,220, of 11 kinds | 0 | 0 | 0 | 0 | 0 | 0 |

Sizes are spread evenly over their orders of magnitude, and the shares follow from them: at 1:N, an attack needs about 20 N packets at a site.
The only benign prefixes that any sensor accused were 6 of 10 Git clients, each at its one site, without sampling. The command also plays 1:1,000 with no flags, and with no rate; neither blocks a benign prefix.

**Speed from routers.** IPFIX at 500,000 flows a second from 4 million prefixes, to the real command on one core of an EPYC, from its first moment. The machine's 32 cores were overloaded (load 80 to 150).

    ./repmesh bench listen --calm --seconds 60
    ./repmesh bench listen --seconds 40

| flows that are attacks | taken | cores | peak MiB |
|---|---|---|---|
| 1 in 40 | 96%. The rest is dropped while the JVM warms up: a run of 15 s loses as many | 0.87 | 194 |
| 1 in 4, which gives 6,250 verdicts a second | 64%, or 320,000 a second | 0.97 | 195 |

**Speed from logs.** The same core and load, the start included, as a dry run over 4 million flows that keep the
tables full. It found all 50,000 attackers and accused nobody else.

    ./repmesh bench sense

| format | flows a second | peak MiB |
|---|---|---|
| `flows` | 194,000 | 148 |
| `zeek`, TSV | 172,000 | 149 |
| `nfdump` | 130,000 | 148 |
| `eve` | 100,000, short of the 200,000 aimed at | 151 |

`./repmesh bench few-sites` measures what the second look gains, on 40 real nodes.

## Limits

- The thresholds are fixed, and were tried on generated traffic and a few public records, not at a carrier.
  Start with `--dry-run`. Flows do not show whether a login succeeded, so a busy Git client, or a monitor that logs in, looks like a password guesser.
  A tunnel of small packets at an unusual port looks like a flood. If one visits many sites, put it in `--partners`.
- Honest mistakes add to what liars say. With 10% liars, an innocent prefix that leaves traces of 0.5 at 22%
  of the sensors is blocked. Put such partners on the allowlist.
- Flows do not show a flood of completed requests, a scan without SYNs, or guessing over HTTP or mail. An
  IDS's alerts can.
- A scanner hides if it makes a connection for each failed try, or among samples sends one other packet for eight SYNs.
- The sensor knows only the successes since its start. If that falls in an outage of many of your servers, clients that retry look like scanners.
- Scans are tracked for 500,000 prefixes. One that has come back outlasts any number that come once, but a
  flood can push out a scanner's first try, and a forger who sends two packets from each address can push out any.
- After a restart the sensor reads its last 32 MiB again, so a scan that straddles the restart is found.
  Earlier traces get a second look only if their prefix comes back.
