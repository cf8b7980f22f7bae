# The two ends, tried again

*Status: a check. Subject: sensors.*

**The problem.** The sensor and the enforcers were mended against 20 situations from other tools' bug reports. Would they hold against reports that their authors had not seen?
A model that wrote none of that code read excerpts of more, and played each through `sense --dry-run`, `sense --listen` or a mesh of three.
The records and datagrams were written from the reports' descriptions. No vendor's capture was used, and no Suricata or Zeek was run.

## Wrong, and now mended

Each report is a GitHub issue or pull request.

| report | played as | before | now |
|---|---|---|---|
| pavel-odintsov/fastnetmon 985, akvorado/akvorado 417: RouterOS reverses the rate's bytes | a phone call at 1:100 | `ddos` 0.6 | nothing |
| fastnetmon 620: negative durations | a call of 15,001 packets | `ddos` 0.6 | nothing, and a note |
| phaag/nfdump 170: a template with a start and no end | the same | `ddos` 0.6 | nothing, and a note |
| nfdump 36, 260: every record is dated 1970 | 24 SSH logins | `bruteforce` 0.75 in a dry run; by reading, silence with `--follow` | nothing, and a note |
| fail2ban/fail2ban 3974, 3620: Cloudflare is banned | Zeek's notice of SQL injection, from an edge | `exploit` 0.75 | 0.15, and a note |
| fastnetmon 990: sFlow's header ends after the ports | a scan of 60 samples, with no summary record | 0 records, no loss counted | `scan` |
| sflow/sflowtool 32: a bare IP packet is called Ethernet | the same scan | 0 records, no loss counted | `scan` |
| akvorado 818, cloudflare/goflow 111: packets in IPFIX element 315 | the same scan | passed over, with a note | `scan` |
| wazuh/wazuh 3436, ntop/ntopng 10679: EVE through syslog | one alert | "not valid JSON" | `exploit` |

## Right at once

| report | played as |
|---|---|
| zeek/trace-summary 2: ISO 8601 times | a scan: found |
| nfdump 264: IPFIX with uptimes and no start of the system | a scan, to `--listen`: found |
| fastnetmon 776: sFlow with no Ethernet header | a scan: found |
| crowdsecurity/hub 594: Suricata's decoder events | an incomplete request: nothing |
| crowdsecurity/hub 809: UDP looks like a scan | 60 late QUIC answers: nothing |
| activecm/rita-legacy 9: a NAT looks like a scanner | 60 failures among 180 sessions: nothing |
| sefinek/UFW-AbuseIPDB-Reporter 10: BitTorrent at port 12345 | 199 dead peers, a quarter at that port: nothing |
| nfdump 115: an ASA counts no packets | 60 records: nothing, and a note |
| robcowart/elastiflow 646: totals in place of deltas | an hour's call in 60 records: nothing |
| crowdsecurity/crowdsec 2014, cs-cloudflare-worker-bouncer 81: bans missing from a filtered stream | both queries: the ban is there |
| crowdsec 3467: a ban of `::ffff:a.b.c.d` drops nothing | `report` refuses it, and shows how to write it |

So 9 of 20 were wrong, and more such reports will find more.

## Choices

**A reversed rate.** 65,536 and a reversed 256 are the same bytes. Only a rate within a flow is turned round, since a rate that is too low can miss a flood but accuses nobody.

**An unknown duration** was zero, so any 10,000 packets were a flood. It is now 30 minutes. That costs: such a record shows a flood only from 36 million packets.

**`X-Forwarded-For`.** Any such header excused its sender, even `127.0.0.1` or a Log4j injection in the header itself.

| option | |
|---|---|
| accuse the sender unless it is a partner | by default anyone could have a CDN blocked; not built |
| learn proxies from how many clients they name | an attacker names as many as it likes; not built |
| **excuse only a header with a public address, and let the operator say that all proxies are listed** | chosen; [the rest is a limit](../docs/limits.md#at-the-sensor) |

Zeek's notices on HTTP go by the same word of the operator. An alert on TLS is of the CDN's own handshake, which no visitor writes, so only rules on names and fingerprints had to be spared.

**The firewall bouncer's `nftables` mode** stays a limit, now shown with the real bouncer. A warning in the status would be raised for all who follow the guide.

## The changed tests

- `BouncersTest` had gained a burst of 3,000 bans, and checked only that one other ban came again. It now demands all, and passes.
- No test was left of two keys at one address, and none asked the `HEAD` and `POST` routes without a key. They give the same 403 for a banned address, a free one and a malformed one.
- `BouncerRoutesTest` had gone from 1,000 bans to 300, and `EnforcerTest` had lost the wait in which a partial list could appear. Both are back.
- Four tests of `EveReaderTest` had been deleted. Put back, with rule names that have a meaning, **one failed**: a client at a port under 1024 was taken for a reflector, even in a parsed conversation.
  From port 53 an attacker escaped every alert. Ports now excuse only where the roles are in doubt.

## Wrong guesses

Running totals were expected to add up to a flood, and a call dated 1970 to be one. Neither did.
A record dated 1970 was first made a bad line. `CaptureIT` then failed: a healthy softflowd and nfcapd give 2 such among 114.
