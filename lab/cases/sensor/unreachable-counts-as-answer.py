#!/usr/bin/env -S python3 -B
"""One source scans 200 low UDP ports. Another floods a closed one with 50,000 packets a second. The host answers with ICMP port unreachable.
Suricata counts those in the UDP flow's pkts_toclient, and leaves its state `new`. In the control the host is silent."""
from rig import CONTROL, about, dry_run, json, run, stamp


def record(source, port, packets, errors, seconds):
    errors *= not CONTROL
    return json.dumps({"timestamp": stamp(), "event_type": "flow", "src_ip": source, "src_port": 45000, "dest_ip": "203.0.113.5", "dest_port": port, "proto": "UDP", "app_proto": "failed",
                       "flow": {"pkts_toserver": packets, "pkts_toclient": errors, "bytes_toserver": 60 * packets, "bytes_toclient": 70 * errors, "age": seconds, "state": "new", "reason": "timeout"}}) + "\n"


def main(folder):
    got, said = dry_run("eve", "".join(record("198.51.100.7", port, 1, 1, 0) for port in range(200, 400)) + record("192.0.2.9", 80, 3_000_001, 65, 60))
    return "scan on 198.51.100.0/24, and ddos on 192.0.2.0/24", f"{got}; warnings: {said}", about("198.51.100.0/24", got) and about("192.0.2.0/24", got)


run(main)
