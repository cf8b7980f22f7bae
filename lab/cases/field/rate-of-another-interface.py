#!/usr/bin/env -S python3 -B
"""A router samples its uplink at 1:1,000 and says so for that interface. A phone call comes in by another, unsampled interface."""
from rig import CONTROL, Router, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    router = Router(fields=Router.USUAL + " interface")
    if not CONTROL:
        router.state_rate(1000, interface=1)
    router.send([flow("198.51.100.7", 16384, "203.0.113.9", 16386, 0, 3001, 600_200, 60_000, proto=17, interface=2)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
