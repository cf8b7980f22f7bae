#!/usr/bin/env -S python3 -B
"""A switch samples 1 in 1,000 of a steady 10,000 packets/s (200 calls of a SIP trunk; a flood needs 20,000). The sensor is paused for 70 s, and posts to a real node.
Control: no pause."""
from exporters import Sflow
from rig import CONTROL, Mesh, Router, SYN, about, flow, listener, need, run, signal, time, wait


def main(folder):
    mesh = Mesh(folder)
    sensor, switch = listener(folder, *mesh.at(0)), Sflow(1000)
    for i in range(780):
        if not CONTROL and i in (40, 740):
            sensor.process.send_signal(signal.SIGSTOP if i == 40 else signal.SIGCONT)
        switch.sample("45.0.1.7", 20000 + i % 200 * 2, "203.0.113.5", 10000 + i % 200 * 2, 200)
        time.sleep(0.1)
    Router("127.0.0.99").send([flow("198.18.99.1", 40000, "203.0.113.250", 200 + i, SYN) for i in range(25)])
    need(wait(60, lambda: about("198.18.99.0/24", mesh.log(0))), "the sensor did not post a plain scan")
    got = about("45.0.1.0/24", mesh.log(0))
    return "no verdict", f"the node's log has {got}; the sensor said {sensor.stop()[1]}", not got


run(main)
