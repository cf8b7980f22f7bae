#!/usr/bin/env -S python3 -B
"""RouterOS exports the TCP flags of a flow's first packet only. A visitor fetches two pages from each of ten web servers.
Each of its flows has 14 packets and 2,600 bytes, and each server's has 40 kB. The control has the flags of all packets."""
from rig import ACK, CONTROL, Mesh, Router, SESSION, SYN, about, flow, listener, need, run, time, wait


def main(folder):
    mesh = Mesh(folder)
    sensor = listener(folder, *mesh.at(0))
    flows = []
    for i in range(20):
        server = f"203.0.113.{10 + i // 2}"
        flows += [flow("198.51.100.7", 50000 + i, server, 443, SESSION if CONTROL else SYN, 14, 2600, 900),
                  flow(server, 443, "198.51.100.7", 50000 + i, SESSION if CONTROL else SYN | ACK, 31, 40_000, 900)]
    Router().send(flows + [flow("192.0.2.9", 40000, "203.0.113.250", 200 + i, SYN) for i in range(25)])
    need(wait(30, lambda: mesh.state(2, "192.0.2.0/24") == "block"), "a plain scan was not blocked")
    time.sleep(2)
    got = about("198.51.100.0/24", mesh.log(0))
    return "no verdict on the visitor", f"{got}; another node says {mesh.state(2, '198.51.100.0/24')}; warnings: {sensor.stop()[1]}", not got


run(main)
