#!/usr/bin/env -S python3 -B
"""One host pours 100,000 UDP packets/s of 1,400 bytes (1.1 Gbit/s) on random high ports of one host for 60 s. The router samples 1 in 1,000. Control: 900 bytes."""
import random
from rig import CONTROL, Router, drain, flow, listener, run


def main(folder):
    sensor = listener(folder); router = Router(); r = random.Random(1)
    router.state_rate(1000)
    router.send([flow("198.51.100.7", 40000, "203.0.113.5", r.randint(49152, 65535), 0, 1, 900 if CONTROL else 1400, 0, 61_000 - 10 * i, proto=17) for i in range(6000)])
    got, said = drain(sensor)
    return "a flood's verdict", f"{got}; warnings: {said}", any("scan" not in it for it in got)


run(main)
