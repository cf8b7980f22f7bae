#!/usr/bin/env -S python3 -B
"""110,000 prefixes each cause the same alert three times, in turns, within seconds. Control: 99,000."""
from rig import CONTROL, alert, dry_run, need, run
N = 99_000 if CONTROL else 110_000


def main(folder):
    line = alert("SRC")
    got, said = dry_run("eve", "".join(line.replace("SRC", f"{45 + (i >> 16)}.{i >> 8 & 255}.{i & 255}.7") for i in range(N)) * 3, "--no-other-proxies")
    need(len(set(got)) == N, f"only {len(set(got))} were accused")
    return f"{N} verdicts", f"{len(got)}; warnings: {said}", len(got) == N


run(main)
