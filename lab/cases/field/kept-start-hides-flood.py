#!/usr/bin/env -S python3 -B
"""Junos keeps a flow's start at each active timeout, and counts only the packets since the last record. A flood of 50,000 packets a second is in its tenth minute.
In the control each record starts anew."""
from rig import CONTROL, Router, drain, flow, listener, run, time


def main(folder):
    sensor = listener(folder)
    router = Router()
    for minute in range(1, 10):
        router.send([flow("198.51.100.7", 45000, "203.0.113.5", 80, 0, 3_000_001, None, 60_000 * (1 if CONTROL else minute), 1000 + 60_000 * (9 - minute), proto=17)])
        time.sleep(0.3)
    got, said = drain(sensor)
    return "ddos, and again after five minutes", f"{got}; warnings: {said}", len(got) > 1


run(main)
