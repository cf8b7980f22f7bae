#!/usr/bin/env -S python3 -B
"""ipt_NETFLOW samples whole flows, one in 1,000, and in NetFlow v9 states that as a rate. Whole sessions come, and a phone call. The control states no rate."""
from rig import CONTROL, Router, SESSION, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    router = Router()
    if not CONTROL:
        router.state_rate(1000)
    router.send([flow("192.0.2.201", 50000 + i, "203.0.113.5", 443, SESSION, 14, 2600, 900) for i in range(100)])
    router.send([flow("198.51.100.7", 16384, "203.0.113.9", 16386, 0, 3001, 600_200, 60_000, proto=17)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
