#!/usr/bin/env -S python3 -B
"""200,000 prefixes each fail at 22 hosts within 60 s, in turns. Control: the same records, one prefix after another."""
import time
from rig import CONTROL, HOME, printed, repmesh, run, warnings
N, K = 200_000, 22


def main(folder):
    t = int(time.time() * 1000) - 60_000
    with open(folder / "f.csv", "w") as f:
        f.write("at_ms,src,dst,dst_port,state,packets,bytes,duration_ms\n")
        for n in range(N * K):
            i, k = divmod(n, K) if CONTROL else divmod(n, N)[::-1]
            f.write(f"{t + n * 60_000 // (N * K)},{45 + (i >> 16)}.{i >> 8 & 255}.{i & 255}.7,203.0.113.{k + 1},23,unanswered,1,40,0\n")
    _, out, err = repmesh("sense", "--dry-run", "--home", HOME, "--format", "flows", folder / "f.csv")
    found = len(set(printed(out)))
    return f"{N} verdicts, or a warning", f"{found}; it said {err!r}", found > 0.99 * N or bool(warnings(err))


run(main)
