#!/usr/bin/env -S python3 -B
"""Customers behind a carrier's NAT ask a BitTorrent tracker 500 times a second, from random ports, and the router exports each question and its answer.
One port in 9,000 happens to be an amplifier's. In the control the NAT skips those seven ports."""
import random
from rig import CONTROL, Router, drain, flow, listener, run


def main(folder):
    sensor, dice, flows = listener(folder), random.Random(1), []
    ports = [port for port in range(1024, 65536) if not (CONTROL and port in (1434, 1900, 3283, 3702, 5353, 10001, 11211))]
    for age_ms in range(520_000, 0, -2):
        host, port = f"203.0.113.{dice.randrange(1, 250)}", dice.choice(ports)
        flows += flow(host, port, "198.51.100.7", 6969, 0, 2, 170, 40, age_ms + 30, proto=17), flow("198.51.100.7", 6969, host, port, 0, 2, 393, 40, age_ms, proto=17)
    Router().send(flows)
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
