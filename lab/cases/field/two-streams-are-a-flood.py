#!/usr/bin/env -S python3 -B
"""30 video channels of 10 Mbit/s (950 packets/s, 1,344 bytes) go to one receiver, each to its own port. Control: all to one port."""
from rig import CONTROL, Router, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    Router().send([flow("198.51.100.7", 40000 + i, "203.0.113.5", 5000 + (0 if CONTROL else 2 * i), 0, 57000, 57000 * 1344, 60000, proto=17) for i in range(30)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
