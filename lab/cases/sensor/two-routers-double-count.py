#!/usr/bin/env -S python3 -B
"""A client makes 8 short SSH sessions in 8 minutes, as with git fetch. They cross two routers, and both export to the sensor, as in the manual's example.
In the control only one exports. A verdict needs 15."""
from rig import CONTROL, Router, SESSION, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    routers = [Router("127.0.0.2")] + ([] if CONTROL else [Router("127.0.0.3")])
    for i in range(8):
        for router in routers:
            router.send([flow("198.51.100.7", 50000 + i, "203.0.113.5", 22, SESSION, 22, 4100, 900, age_ms=(8 - i) * 60_000)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
