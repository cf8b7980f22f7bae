# Whom an alert accuses

*Status: stands. Subject: sensors.*

**The problem.** The sensor accused whichever end of an alert was not at home. A policy rule that fires on a download
has severity 1, so the update server got 0.9. Sites share rule sets, so such a mistake reaches a quorum, and no weighting helps.

**What the fields mean,** from Suricata's `output-json-alert.c` and Zeek's scripts:

- `src_ip` sent the packet that matched. `direction` is `to_server` for whoever sent first, a reflector too.
- `alert.source` is only the end that the rule's `target` does not name. For a lookup of a bad name that is the resolver.
- With `xff` in `overwrite` mode, `src_ip` is whatever the header says.
- Most of Zeek's notices pass only the connection, so `src` is its originator, whatever was found.

## Options

| option | why not |
|---|---|
| trust `alert.source` | it accuses resolvers and shared hosts, and most rules have no `target` |
| a list of rule numbers | stale within days, and for one vendor |
| a list of CDNs and resolvers | never complete, and it would be a central word on who is innocent |
| never accuse a server | safe, but finds no controller |
| **roles from the record, meaning from the rule's words** | chosen |

The first four were reasoned about, not built. The record's structure does most of the work. Above all, a server is accused only if it was not
asked for by name: that alone takes the 2021 set's rules that accuse a server from 2,684 to 461, with no list of providers.

## Over whole rule sets

A throwaway script made one EVE record from each enabled rule's header, `flow`, class, name, `target` and metadata, with a full
conversation, and ran `sense --dry-run`. No Suricata was run. A cell is the rules that accuse the outsider with 0.21 or more, before and after, of all of that kind.

| the outsider is | ET Open, May 2021 | ET Open, May 2025, less its three largest files | Snort's rules, a copy of May 2020 |
|---|---|---|---|
| an end of a DNS lookup | 34 → 0 of 2,613 | 51 → 0 of 2,010 | 113 → 0 of 338 |
| an end of what a rule only informs of | 752 → 0 of 2,313 | 784 → 0 of 2,908 | 916 → 0 of 1,966 |
| a server, asked for by name where the protocol has names | 6,960 → 461 of 8,164 | 2,907 → 22 of 5,347 | 16,942 → 780 of 17,677 |
| the same, asked for by address | 6,960 → 2,684 | 2,907 → 600 | 16,942 → 4,176 |
| a client, by our answer | 290 → 27 of 290 | 307 → 50 of 337 | 476 → 13 of 508 |
| a client, by its request | 6,881 → 6,685 of 7,061 | 3,909 → 2,467 of 4,123 | 15,818 → 8,575 of 16,527 |

The first two rows are sorted by port and by family, as the code sorts them, so they show only that it does what was meant.
For the rest there is no truth to count against. A model read random samples of 35 to 45 names from each row of each set.
The requests that no longer accuse are mostly Tor relays in 2025, and documents in mail in Snort's set. The words were chosen on the 2021 set.
The other two led to one change: a rule on an SSH banner, in the class of default logins, accused whoever saw the banner.

**Real records.** 136 alerts that Suricata wrote for the FIRST 2015 capture (`FrankHassanabad/suricata-sample-data`) accused 37 addresses, and now 22.
Gone are Dropbox, a CloudFront edge, a server that spoke SSLv3, an ordinary site, a peer of eDonkey, three adware sites, and clients that got a 403 or used Basic authentication.
Lost with them are five that look hostile: three hosts of exploit kits or payloads, a "possible" controller, and one shell injection in a vague class.

## Wrong guesses

- For answers, a list of words that excuse the client came first. It left 55 rules, among them "our site is infected" and "URI too long", which accuse any visitor. A list of words that convict leaves 27.
- "Trojan" and outbound seemed to mean a controller. That class also has connectivity checks, and a bot's attacks on its next victim.

## What it costs

A controller with a name is never accused. An attacker who adds `X-Forwarded-For` escapes alerts on HTTP; accusing the address in it would let anyone frame anyone. [That was narrowed later](ends-tried-again.md).
A rule that is simply too broad, such as one on malformed SIP or a library's user agent, still accuses the client.
