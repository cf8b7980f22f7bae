#!/usr/bin/env -S python3 -B
"""One flow of 60,001 SYNs within a second, in Suricata's log, whose ages are whole seconds. In the control the age is 1."""
from rig import CONTROL, dry_run, json, run, stamp


def main(folder):
    got, said = dry_run("eve", json.dumps(
        {"timestamp": stamp(), "event_type": "flow", "src_ip": "198.51.100.7", "src_port": 45000, "dest_ip": "203.0.113.5", "dest_port": 443, "proto": "TCP",
         "flow": {"pkts_toserver": 60_001, "pkts_toclient": 0, "bytes_toserver": 60 * 60_001, "bytes_toclient": 0, "age": int(CONTROL), "state": "new"}, "tcp": {"tcp_flags_ts": "02", "tcp_flags_tc": "00"}}) + "\n")
    return "ddos on 198.51.100.0/24", f"{got}; warnings: {said}", got


run(main)
