#!/usr/bin/env -S python3 -B
"""A client uses 12 of our gRPC servers on port 50051. They go down, and it retries each twice. Zeek. Control: port 9051."""
import time
from rig import CONTROL, conn, dry_run, run


def main(folder):
    t, port = time.time() - 120, 9051 if CONTROL else 50051
    lines = [conn(t, "198.51.100.7", 40000 + i, f"203.0.113.{10 + i}", port, packets=900, octets=400000, seconds=30) for i in range(12)]
    lines += [conn(t + 31 + n, "198.51.100.7", 41000 + 20 * n + i, f"203.0.113.{10 + i}", port, "REJ", "Sr", 1, 60, 1, seconds=0) for n in range(2) for i in range(12)]
    got, said = dry_run("zeek", "".join(lines))
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
