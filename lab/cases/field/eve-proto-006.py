#!/usr/bin/env -S python3 -B
"""Suricata up to 6 writes TCP as "006" where /etc/protocols is missing, as in slim containers. 200 ports refuse a scanner."""
from rig import CONTROL, dry_run, json, run, stamp


def main(folder):
    got, said = dry_run("eve", "".join(json.dumps(
        {"timestamp": stamp(), "event_type": "flow", "src_ip": "198.51.100.7", "src_port": 45000, "dest_ip": "203.0.113.5", "dest_port": port, "proto": "TCP" if CONTROL else "006",
         "flow": {"pkts_toserver": 1, "pkts_toclient": 1, "bytes_toserver": 60, "bytes_toclient": 54, "age": 0, "state": "closed", "reason": "timeout"},
         "tcp": {"tcp_flags": "16", "tcp_flags_ts": "02", "tcp_flags_tc": "14"}}) + "\n" for port in range(200, 400)))
    return "scan on 198.51.100.0/24, or a warning", f"{got}; warnings: {said}", got or said


run(main)
