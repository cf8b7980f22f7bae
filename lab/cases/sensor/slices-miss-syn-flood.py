#!/usr/bin/env -S python3 -B
"""Over 250 failed connections to one host and port within 30 s give no verdict.
45.0.1: 280 in 29 s, 65 s after one stray failure. 45.0.2: 2,000 in 8 s, among which come 20 records that are two minutes late.
Control: no stray, and no late records."""
from rig import CONTROL, dry_run, run, time


def main(folder):
    t = int(time.time()) - 100
    line = lambda at, n: f"{int(at * 1000)},45.0.{n}.7,203.0.113.5,443,refused,1,60,0\n"
    text = line(t - 65, 1) * (not CONTROL) + "".join(line(t + i * 29 / 280, 1) for i in range(280))
    text += "".join(line(t + i / 250, 2) + line(t + i / 250 - 120, 2) * (i % 100 == 50 and not CONTROL) for i in range(2000))
    got, said = dry_run("flows", text)
    return "2 ddos verdicts", f"{got}; warnings: {said}", len([v for v in got if "ddos" in v]) == 2


run(main)
