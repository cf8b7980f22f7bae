#!/usr/bin/env -S python3 -B
"""A scanner that shuffles hosts and ports, as masscan does, tries 1,000 pairs at ports 10,000 to 20,000. All are refused. In the control it goes host by host."""
import random
from rig import CONTROL, conn, dry_run, run, time


def main(folder):
    draw = random.Random(1)
    pairs = [(draw.randrange(1, 255), draw.randrange(10_002, 20_000)) for _ in range(1000)]
    now = time.time() - 60
    got, said = dry_run("zeek", "".join(conn(now + i / 100, "198.51.100.7", 61000, f"203.0.113.{host}", port, "REJ", "Sr", 1, 40, 1) for i, (host, port) in enumerate(sorted(pairs) if CONTROL else pairs)))
    return "scan on 198.51.100.0/24", f"{got}; warnings: {said}", got


run(main)
