#!/usr/bin/env -S python3 -B
"""A router samples 1 packet out of 1,000 at random, and says so as IOS XR can: samplingSize 1, samplingPopulation 1,000, and also samplingPacketInterval 1,000.
A UDP flood of 500,000 packets a second passes it. In the control the interval is 1."""
from kit import CONTROL, Exporter, Listener, PLAIN, flow, run


def main(folder):
    sensor, router = Listener(folder), Exporter()
    router.template(257, [("selector", 302, 4), ("interval", 305, 4), ("algorithm", 304, 2), ("size", 309, 4), ("population", 310, 4)], scopes=1)
    router.send(257, [dict(selector=1, interval=1 if CONTROL else 1000, algorithm=3, size=1, population=1000)])
    router.template(260, PLAIN + [("selector", 302, 4)])
    router.send(260, [flow("198.51.100.7", 40000, "203.0.113.5", 80, 17, packets=10_000, octets=2_000_000, ms=20_000, selector=1)])
    got, said = sensor.finish()
    return "198.51.100.0/24 ddos 0.6", f"{got}; warnings: {said}", got == ["198.51.100.0/24 ddos 0.6"]


run(main)
