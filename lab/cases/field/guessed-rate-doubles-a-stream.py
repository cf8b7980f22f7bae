#!/usr/bin/env -S python3 -B
"""A router that does not sample exports three keep-alives of old connections, and a stream of 11,000 datagrams a second. The control has no keep-alives."""
from rig import ACK, CONTROL, Router, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    router = Router()
    router.send([flow("192.0.2.201", 50000 + i, "203.0.113.5", 443, ACK, 1, 52) for i in range(0 if CONTROL else 3)])
    router.send([flow("198.51.100.7", 40000, "203.0.113.9", 9000, 0, 660_001, 132_000_777, 60_000, proto=17)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
