#!/usr/bin/env -S python3 -B
"""A router states a rate of 1 in 1,000 for template 300 alone (scope 5 of RFC 3954). A phone call comes under template 256. The control states no rate."""
from rig import CONTROL, Router, drain, flow, listener, run, struct


def main(folder):
    sensor = listener(folder)
    router = Router()
    if not CONTROL:
        router.datagram(1, 1, struct.pack("!9H", 257, 4, 8, 5, 2, 34, 4, 35, 1))
        router.datagram(257, 1, struct.pack("!HIB", 300, 1000, 2))
    router.send([flow("198.51.100.7", 16384, "203.0.113.9", 16386, 0, 3001, 600_200, 60_000, proto=17)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
