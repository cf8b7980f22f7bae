#!/usr/bin/env -S python3 -B
"""A router exports a stream of 8,000 datagrams a second every 10 s, with its first start and its totals so far (elements 85 and 86).
In the control it exports each interval's own counts and times."""
from rig import CONTROL, Router, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    if not CONTROL:
        Router.FIELDS.update(packets=(86, 8), octets=(85, 8))
    router = Router()
    for second in range(10, 121, 10):
        span = 10 if CONTROL else second
        router.send([flow("198.51.100.7", 40000, "203.0.113.9", 9000, 0, 8_003 * span, 1_600_777 * span, 1000 * span, 1000 * (121 - second), proto=17)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
