#!/usr/bin/env -S python3 -B
"""110,000 prefixes failed once each, hours ago. Then 400,000 scan 22 hosts each in 60 s, in turns, beside 15 new strays a second. Control: without the old ones."""
import time
from rig import CONTROL, HOME, printed, repmesh, run
N, K, OLD = 400_000, 22, 0 if CONTROL else 110_000


def main(folder):
    t = int(time.time() * 1000) - 60_000
    source = lambda first, i: f"{first + (i >> 16)}.{i >> 8 & 255}.{i & 255}.7"
    burst = [source(45, i) for i in range(N)]
    with open(folder / "f.csv", "w") as f:
        f.write("at_ms,src,dst,dst_port,state,packets,bytes,duration_ms\n")
        for i in range(OLD):
            f.write(f"{t - 20_000_000 + 100 * i},{source(60, i)},203.0.113.1,23,unanswered,1,40,0\n")
        for n in range(N * K):
            f.write(f"{t + n * 60_000 // (N * K)},{burst[n % N]},203.0.113.{n // N + 1},23,unanswered,1,40,0\n")
            if n % 10_000 == 0:
                f.write(f"{t + n * 60_000 // (N * K)},{source(70, n // 10_000)},203.0.113.1,23,unanswered,1,40,0\n")
    _, out, err = repmesh("sense", "--dry-run", "--home", HOME, "--format", "flows", folder / "f.csv")
    found = len({it.split()[0] for it in printed(out)})
    return f"{N} verdicts", f"{found}; it said {err!r}", found > 0.99 * N


run(main)
