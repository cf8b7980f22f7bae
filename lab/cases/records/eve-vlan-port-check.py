#!/usr/bin/env -S python3 -B
"""Suricata counts captured frames, so a VLAN tag that is still in them adds 4 bytes to each. A monitor connects to an FTP server every 20 s, reads the banner and closes:
five packets with no payload. In the control the frames have no tag."""
import json
import time
from kit import CONTROL, dry_run, run


def stamp(at):
    return time.strftime("%Y-%m-%dT%H:%M:%S.000000+0000", time.gmtime(at))


def check(i):
    at, framing = time.time() - (25 - i) * 20, 14 if CONTROL else 18
    return json.dumps({"timestamp": stamp(at + 15), "event_type": "flow", **({} if CONTROL else {"vlan": [100]}), "src_ip": "198.51.100.7", "src_port": 40000 + i, "dest_ip": "203.0.113.5", "dest_port": 21, "proto": "TCP",
                       "flow": {"pkts_toserver": 5, "pkts_toclient": 3, "bytes_toserver": 60 + 4 * 52 + 5 * framing, "bytes_toclient": 60 + 72 + 52 + 3 * framing,
                                "start": stamp(at), "end": stamp(at), "age": 0, "state": "closed", "reason": "timeout"},
                       "tcp": {"tcp_flags": "1b", "tcp_flags_ts": "13", "tcp_flags_tc": "1b", "state": "closed"}}) + "\n"


def main(folder):
    got, said = dry_run("eve", "".join(map(check, range(25))))
    return "no verdict: the client sent no payload", f"{got}; warnings: {said}", not got


run(main)
