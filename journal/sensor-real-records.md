# Real tools' records: versions, counts, relays and tunnels

*Status: stands. Subject: sensors.*

A model that wrote none of the code played the records of real routers and tools through the sensor and the feeds, and 17 cases went wrong. They are of seven kinds.
Each was checked against a source before it was mended. `ToolOutputTest`, `RelaysAndTunnelsTest` and `TrimmedLogTest` have them, and `lab/cases` those on real processes.

| kind | checked against | the rule now |
|---|---|---|
| Output differs by version | nfdump 1.8.1's `output_fmt.c`, and runs of 1.7.1 and 1.8.1 | Flags may be decimal. A duration of over 27 years is none. Zeek's names may have underscores |
| A count or a duration is taken at face value | nfcapd 1.8.1's `netflow_v9.c`, which ends a firewall's record at its start | Take the reading that accuses least: a large record of one instant is untimed, a count that may have wrapped is the largest that fits, and a session with no PSH is no login |
| One fact has several places | RFC 5477; a capture of IOS XR in Akvorado's tests, with 305 = 310 = 1,000; `sflow_decode.c`; Cisco's guide to NSEL | Each form of a rate is read by itself. A ping's type may be in either port. A denial is one packet |
| A tunnel hides the flow | captures of IOS XR and Huawei in pmacct's tests | The innermost header is the flow's, and proves no handshake |
| An exporter is not its port | RFC 7011, section 8.4 | A datagram belongs to the run whose sequence and uptime it continues |
| The client is guessed from the ports | | A usual service's port is the server's, even if it is the higher |
| Clients' forms | `common.py` of OASIS's TAXII client | The scheme `Token`; versions are compared as times |

RouterOS's counter and Suricata's tags were not checked against a source. NetFlow v5 has 32 bits by its layout, and the rule for tags holds whether or not they are counted.

## Counts

- **Every record of one instant as untimed** was the first rule. An untimed record stretches its whole window, so a flood of many short flows from a router with whole seconds would have been missed. Records of under 1,000 packets are still added up: 600 of them must end within 30 s, which is a flood's rate whatever their lengths.
- **Every long flow as a stream** would cost all floods at high ports under 200,000 packets a second. A count that the packets divide has not wrapped, which keeps floods of equal packets. `--listen` also knows the counter's width.
- A wrong guess: that a rate guessed from round counts rules out a wrap. 4.8 million packets of 1,500 bytes wrap to a multiple of 512, and passed for samples at 1:512.
- **Subtracting VLAN tags everywhere** turns a SYN of 48 bytes into a scanner's 44 where the kernel has stripped the tag. They are subtracted from sessions only. MPLS and PPPoE are not logged at all, so the missing PSH decides.

Runs of the real nfcapd and sfcapd, in 23 pairs of a version and a layout, showed two more. 1.7.1 prints a lost end as `-2147483648d` in its text layouts. And without `-N`, 1.8.1 rounds to powers of 1,024, which hid that a record was one sample.
nfdump's JSON has no source port for ICMP, so sfcapd's pings stay untyped there, which the sensor says.

## Relays

The old rule knew one sequence for each port and domain, and took a fall for a restart. Now there is a list, and a restart is only a sequence that continues none.
A loss of over 65,536 numbers at the start of a run, or 16 million later, also looks like another router, and costs the wait for templates.

A rate from another port is not applied, since two probes on one host may sample differently. The sensor says so.

**relay-mixes-routers.** The best fit was still a guess wherever two sequences were near. A run now loses its templates and rates when a datagram fits two live sequences, or when a lower number shows that what it took for a loss may have been another router. A late datagram counts only if it ends exactly at the gap. In IPFIX, a domain with flows of its own lends its rate to no other.

| option | why not |
|---|---|
| Read only exact continuations | Every loss would blind the sensor until the next template, and floods cause losses. Exporters that miscount would never be read |
| Refuse a port that has shown two routers | Those whose numbers are far apart are read rightly |
| Hold the records after a gap for some seconds | The first router may be idle for longer |

What is left is [a limit](../docs/limits.md#at-the-sensor): until the first router speaks again, the datagrams are those of one router with a loss. The cost is that two swapped datagrams in a row cost a lone router the wait for its templates.

## Two sampling routers

| option | result |
|---|---|
| Add the samples, as before | 13,000 packets a second through two routers were a flood |
| The first place speaks for a pair of hosts | Not built: a trickle by one link would hide a flood by another |
| Learn which places are in a row, from connections that both have seen | Not built: it accuses until it has learnt |
| **The larger count of each 30 s** (`BusiestPlace`) | Never over the truth by more than a record. A flood that is spread evenly over four sampled links needs four times the rate. 2.5 MiB |

## A log that loses its start

The bookmark already has a checksum of the last KiB that was read. A file that is about to be read from its start is first searched for a line that ends such a KiB, before the old offset. Nothing new is saved.
Going by the records' times would drop a new log whose records are older.

## X-Forwarded-For

To refuse a start without `--no-other-proxies` or a list of proxies would close xff-escape. But every documented command for Suricata and Zeek, and the packaged service, would stop at the upgrade, and so report no scans either.
An operator in a hurry would add the flag, and accuse a CDN. It stays [a limit](../docs/limits.md#at-the-sensor), which the sensor reports at the first such alert.

## What it costs

`bench carrier-day --seed 2`: every cell of its table is the same as at `44783acd`, with no benign prefix blocked. It has one router at each site, so it does not show what the rule for two costs.
