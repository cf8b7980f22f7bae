#!/usr/bin/env -S python3 -B
"""A stream of 14,000 datagrams a second passes two routers. One exports every 15 s and the other every minute. In the control both do so every minute."""
from rig import CONTROL, Router, drain, flow, listener, run


def piece(seconds, age_seconds):
    return flow("198.51.100.7", 40000, "203.0.113.9", 9000, 0, 14_003 * seconds, 2_600_777 * seconds, 1000 * seconds, 1000 * age_seconds + 1000, proto=17)


def main(folder):
    sensor = listener(folder)
    routers = (Router("127.0.0.1"), 60 if CONTROL else 15), (Router("127.0.0.2"), 60)
    for second in range(15, 301, 15):
        for router, timeout in routers:
            if second % timeout == 0:
                router.send([piece(timeout, 300 - second)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
