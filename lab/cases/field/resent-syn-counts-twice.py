#!/usr/bin/env -S python3 -B
"""A client tries 10 dead hosts once each. Linux sends each SYN again after 1, 3, 7, 15, 31 and 63 s, so a router with an idle timeout of 15 s has three records of each try.
In the control its timeout is a minute, and it has one."""
from rig import CONTROL, Router, SYN, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    router = Router()
    for packets, first, last in [(7, 0, 63)] if CONTROL else [(5, 0, 15), (1, 31, 31), (1, 63, 63)]:
        router.send([flow("198.51.100.7", 50000 + i, f"203.0.113.{10 + i}", 443, SYN, packets, ms=1000 * (last - first), age_ms=1000 * (124 - last)) for i in range(10)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
