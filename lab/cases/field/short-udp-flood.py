#!/usr/bin/env -S python3 -B
"""A flood of 50,000 packets a second from 100 source ports lasts 10 s. In the control it comes from one port."""
from rig import CONTROL, Router, drain, flow, listener, run


def main(folder):
    sensor, ports = listener(folder), 1 if CONTROL else 100
    Router().send([flow("198.51.100.7", 45000 + i, "203.0.113.5", 80, 0, 500_000 // ports + 1, None, 10_000, proto=17) for i in range(ports)])
    got, said = drain(sensor)
    return "ddos on 198.51.100.0/24", f"{got}; warnings: {said}", got


run(main)
