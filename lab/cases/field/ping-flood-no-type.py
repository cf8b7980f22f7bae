#!/usr/bin/env -S python3 -B
"""A ping flood of 50,000 packets a second, from an exporter whose template has no ICMP type (RouterOS's own does not). The control has the type in the port."""
from rig import CONTROL, Router, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    Router().send([flow("198.51.100.7", 0, "203.0.113.5", 2048 if CONTROL else 0, 0, 3_000_001, 84 * 3_000_001, 60_000, proto=1)])
    got, said = drain(sensor)
    return "ddos on 198.51.100.0/24, or a warning", f"{got}; warnings: {said}", got or said


run(main)
