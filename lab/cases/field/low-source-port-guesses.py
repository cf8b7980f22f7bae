#!/usr/bin/env -S python3 -B
"""A guesser behind a carrier's NAT, whose block of ports is 2,048 to 3,071, makes 100 RDP logins. Its half of each begins first. In the control its ports are high."""
from rig import CONTROL, Router, SESSION, drain, flow, listener, run


def main(folder):
    sensor, flows = listener(folder), []
    for i in range(100):
        port, age = (50000 if CONTROL else 2048) + i, (100 - i) * 2000
        flows += [flow("198.51.100.7", port, "203.0.113.5", 3389, SESSION, 12, 2400, 940, age), flow("203.0.113.5", 3389, "198.51.100.7", port, SESSION, 10, 2300, 900, age)]
    Router().send(flows)
    got, said = drain(sensor)
    return "bruteforce on 198.51.100.0/24", f"{got}; warnings: {said}", got


run(main)
