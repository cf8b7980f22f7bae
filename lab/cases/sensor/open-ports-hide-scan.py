#!/usr/bin/env -S python3 -B
"""A half-open scan (nmap -sS) of port 443 at 250 hosts, of which every fourth has the port open. It completes no connection.
The packets go through the real softflowd, and the same scan is read as Zeek's log. In the control no port is open."""
from rig import ACK, CONTROL, RST, SYN, conn, drain, dry_run, listener, pcap, run, softflowd, time


def main(folder):
    packets, lines, now = [], [], time.time() - 60
    for i in range(250):
        at, host, is_open = now + i / 50, f"203.0.113.{i + 1}", i % 4 == 0 and not CONTROL
        packets += [(at, "198.51.100.7", 45000, host, 443, 6, SYN, 0), (at + 0.001, host, 443, "198.51.100.7", 45000, 6, (SYN if is_open else RST) | ACK, 0)]
        packets += [(at + 0.011, "198.51.100.7", 45000, host, 443, 6, RST, 0)] * is_open
        lines.append(conn(at, "198.51.100.7", 45000, host, 443, *(("RSTO", "ShR", 2, 84) if is_open else ("REJ", "Sr", 1, 44)), 1, seconds=0.01))
    sensor = listener(folder)
    softflowd(pcap(folder / "scan", packets), "-v", 9)
    by_flows, by_zeek = drain(sensor)[0], dry_run("zeek", "".join(lines))[0]
    return "scan on 198.51.100.0/24 from both", f"NetFlow: {by_flows}; Zeek: {by_zeek}", by_flows and by_zeek


run(main, "softflowd")
