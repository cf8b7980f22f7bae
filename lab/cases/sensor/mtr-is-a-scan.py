#!/usr/bin/env -S python3 -B
"""Someone runs `mtr --udp` to one of our hosts for half a minute. mtr 0.95 counts its ports up from 33000. The tap sees both directions.
In the control the ports begin at 33434, as those of the classic traceroute do."""
from rig import CONTROL, conn, dry_run, run, time


def main(folder):
    now = time.time() - 60
    lines = [conn(now, "192.0.2.9", 50000 + i, "203.0.113.5", 443) for i in range(20)]
    lines += [conn(now + i, "198.51.100.7", 41234, "203.0.113.5", (33434 if CONTROL else 33000) + i, "S0", "D", 1, 64, 0, "udp", 0) for i in range(30)]
    got, said = dry_run("zeek", "".join(lines))
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
