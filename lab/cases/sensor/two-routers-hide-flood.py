#!/usr/bin/env -S python3 -B
"""A SYN flood of 300 connections a second comes in by two routers for 20 s. One exports idle flows after 15 s, the other after 60 s.
In the control both export after 15 s. Either router's share is 12 times the 250 that make a flood."""
from rig import CONTROL, Router, SYN, about, drain, flow, listener, run, time


def main(folder):
    sensor = listener(folder)
    routers = (Router("127.0.0.2"), 15_000), (Router("127.0.0.3"), 15_000 if CONTROL else 60_000)
    ports = iter(range(1024, 65536))
    for _ in range(100):
        for router, timeout in routers:
            router.send([flow("198.51.100.7", next(ports), "203.0.113.5", 443, SYN, age_ms=timeout) for _ in range(30)])
        time.sleep(0.2)
    got, said = drain(sensor)
    return "ddos on 198.51.100.0/24", f"{got}; warnings: {said}", about("198.51.100.0/24", got)


run(main)
