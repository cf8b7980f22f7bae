#!/usr/bin/env -S python3 -B
"""A client polls 12 web servers once a minute. After half an hour they all go down, for 70 minutes, while the sensor keeps running.
In the control they are down for 50 minutes."""
from rig import CONTROL, conn, dry_run, run, time


def main(folder):
    minutes = 30 + (50 if CONTROL else 70)
    start = time.time() - 60 * minutes
    lines = [conn(start + 60 * m + h, "198.51.100.7", 40000 + 12 * m + h, f"203.0.113.{10 + h}", 443, *(() if m < 30 else ("S0", "S", 3, 180, 0))) for m in range(minutes) for h in range(12)]
    got, said = dry_run("zeek", "".join(lines))
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
