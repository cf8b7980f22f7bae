#!/usr/bin/env -S python3 -B
"""A router restarts with its fields in another order, and the datagram with its new template is lost. Its uptime and sequence begin anew.
Our own host then tries 25 ports of a stranger. In the control the template arrives."""
from rig import CONTROL, Router, SESSION, SYN, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    Router().send([flow("192.0.2.201", 50000 + i, "203.0.113.5", 443, SESSION, 14, 2600, 900) for i in range(3000)])
    Router.UPTIME = 90_000
    router = Router(fields=Router.USUAL.replace("src dst", "dst src"), port=2055 if CONTROL else 9)
    router.port = 2055
    router.send([flow("203.0.113.9", 45000, "198.51.100.7", 200 + i, SYN) for i in range(25)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
