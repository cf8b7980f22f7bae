#!/usr/bin/env -S python3 -B
"""A completed connection to a honeypot gives no verdict if it is taken for a copy of a login elsewhere.
45.0.1: a banner grabber that keeps to one source port (masscan --banners) visits a real SSH host, then the honeypot.
45.0.2: a tap sees both sides of a port forward, public:22 to honeypot:2222.
45.0.3: two taps, of which the first sees only the visitor's direction. Control: only the honeypot's whole record."""
from rig import CONTROL, conn, dry_run, run, time
POT = "203.0.113.66"


def main(folder):
    t = time.time() - 100
    pairs = [(conn(t, "45.0.1.7", 61000, "203.0.113.5", 22), conn(t + 4, "45.0.1.7", 61000, POT, 22)),
             (conn(t, "45.0.2.7", 41234, "203.0.113.9", 22), conn(t, "45.0.2.7", 41234, POT, 2222)),
             (conn(t, "45.0.3.7", 41234, POT, 22, "SH", "SADF", answers=0), conn(t, "45.0.3.7", 41234, POT, 22))]
    got, said = dry_run("zeek", "".join(a * (not CONTROL) + b for a, b in pairs), "--honeypot", POT)
    return "3 verdicts of 0.95 and 3 confirmations", f"{got}; warnings: {said}", len(got) == 6


run(main)
