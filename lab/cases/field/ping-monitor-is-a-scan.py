#!/usr/bin/env -S python3 -B
"""A monitor pings ten of our hosts, which drop pings, twice in five minutes. The manual says that pings are a scan from about 5,000 hosts.
In the control the log has not yet shown that the tap sees both directions."""
from rig import CONTROL, conn, dry_run, run, time


def main(folder):
    now = time.time() - 400
    lines = [] if CONTROL else [conn(now, "192.0.2.9", 50000 + i, "203.0.113.5", 443) for i in range(20)]
    lines += [conn(now + 300 * turn, "198.51.100.7", 8, f"203.0.113.{10 + h}", 0, "OTH", None, 1, 84, 0, "icmp", 0) for turn in (0, 1) for h in range(10)]
    got, said = dry_run("zeek", "".join(lines))
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
