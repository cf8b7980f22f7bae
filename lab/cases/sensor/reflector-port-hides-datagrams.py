#!/usr/bin/env -S python3 -B
"""Attacks of docs/sensor.md's table, from one source port, by NetFlow v9.
45.0.1: a UDP flood from the ephemeral port 37810. 45.0.2: UDP to 100 ports under 1024 from 37810.
Control: another port."""
from rig import CONTROL, Router, drain, flow, listener, run
HOST, PORT = "203.0.113.5", 37810 + CONTROL


def main(folder):
    sensor, router = listener(folder), Router("127.0.0.2")
    router.send([flow("45.0.1.7", PORT, HOST, 80, 0, 5_000_000, 500_000_000, 10_000, proto=17)])
    router.send([flow("45.0.2.7", PORT, HOST, 200 + i, proto=17) for i in range(100)])
    got, said = drain(sensor)
    return "2 prefixes accused", got, len({v.split()[0] for v in got}) == 2


run(main)
